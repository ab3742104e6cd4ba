package io.lhstore.core.control.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Table;
import org.junit.jupiter.api.Test;

class ObserverCatalogTest {
    @Test
    void anOlderReleasesObserversSpareRecipesInANewVersionOnceTheLevelHasRisen() {
        Layout layout = new Layout();
        layout.apply(Table.newBuilder().setVersion(1).setFeatureLevel(6).build());
        ObserverCatalog catalog = new ObserverCatalog(layout);
        catalog.define(ObserverDefinition.newBuilder().setName("old").build());
        catalog.followLevel();
        assertThat(catalog.observers().getSparesRecipes()).isFalse();

        layout.apply(
                layout.since(1).toBuilder().setVersion(2).setFeatureLevel(7).build());
        catalog.followLevel();
        catalog.followLevel();

        assertThat(catalog.observers().getSparesRecipes()).isTrue();
        assertThat(catalog.observers().getVersion()).isEqualTo(2);
    }

    @Test
    void birthsAreRecordedInAnOlderTableToo() {
        Layout layout = new Layout();
        layout.apply(Table.newBuilder().setVersion(1).setFeatureLevel(3).build());
        ObserverCatalog catalog = new ObserverCatalog(layout);

        catalog.define(ObserverDefinition.newBuilder().setName("after").build());

        assertThat(catalog.observers().getBirthsMap()).containsOnlyKeys("after");
    }

    @Test
    void aDropOfAnyNameIsRecorded() {
        Layout layout = new Layout();
        layout.apply(Table.newBuilder().setVersion(1).setFeatureLevel(4).build());
        ObserverCatalog catalog = new ObserverCatalog(layout);
        catalog.define(ObserverDefinition.newBuilder().setName("known").build());
        catalog.drop("known");
        assertThat(catalog.observers().getLastDrop()).isEqualTo(1);

        layout.apply(
                layout.since(1).toBuilder().setVersion(2).setFeatureLevel(5).build());
        catalog.drop("forgotten");

        assertThat(catalog.observers().getLastDrop()).isEqualTo(2);
    }
}
