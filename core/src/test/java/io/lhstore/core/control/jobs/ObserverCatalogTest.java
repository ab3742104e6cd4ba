package io.lhstore.core.control.jobs;

import static io.lhstore.protocol.ObserverDefinitions.sparesRecipes;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Table;
import org.junit.jupiter.api.Test;

class ObserverCatalogTest {
    @Test
    void anOlderReleasesObserverGoesOnHearingOfRecipesUntilItIsDropped() {
        Layout layout = new Layout();
        layout.apply(Table.newBuilder().setVersion(1).setFeatureLevel(6).build());
        ObserverCatalog catalog = new ObserverCatalog(layout);
        ObserverDefinition old = ObserverDefinition.newBuilder().setName("old").build();
        ObserverDefinition young =
                ObserverDefinition.newBuilder().setName("new").build();
        catalog.define(old);

        for (int level = 6; level <= 8; level++) {
            layout.apply(
                    Table.newBuilder().setVersion(level).setFeatureLevel(level).build());
            catalog.followLevel();
            catalog.followLevel();
            assertThat(sparesRecipes(catalog.observers(), old)).isFalse();
            assertThat(catalog.observers().getVersion()).isEqualTo(level < 8 ? 1 : 2);
        }
        catalog.define(young);
        assertThat(sparesRecipes(catalog.observers(), young)).isTrue();
        assertThat(catalog.observers().getObserversList()).containsExactly(old, young);

        catalog.drop("old");
        catalog.define(old);
        assertThat(sparesRecipes(catalog.observers(), old)).isTrue();
    }

    /** A backup and a standby carry only the definitions. */
    @KnownIssue("whether it is silenced")
    void soItDoesInTheClusterThatGetsItsDefinition() {
        ObserverCatalog source = atLevel(6);
        source.define(ObserverDefinition.newBuilder().setName("old").build());
        ObserverCatalog restored = atLevel(8);

        source.observers().getObserversList().forEach(restored::define);

        assertThat(sparesRecipes(restored.observers(), restored.observers().getObservers(0)))
                .as("whether it is silenced")
                .isFalse();
    }

    private static ObserverCatalog atLevel(int level) {
        Layout layout = new Layout();
        layout.apply(Table.newBuilder().setVersion(1).setFeatureLevel(level).build());
        return new ObserverCatalog(layout);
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
