package io.lhstore.core.control.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Table;
import org.junit.jupiter.api.Test;

class CollectableTest {
    private static final long HELD = 100;
    private static final long NO_PIN = Long.MAX_VALUE;

    @Test
    void aDeposedOracleThatHasTheNewTableDoesNotMoveTheFencePastAnEndedHold() {
        Layout layout = new Layout();
        layout.apply(Table.newBuilder()
                .setVersion(1)
                .addHolds(NamedHold.newBuilder().setName("h").setTimestamp(HELD))
                .build());
        Collectable collectable = new Collectable(layout);
        Report.Builder report =
                Report.newBuilder().setCollectable(900).setTableVersion(1).setCollectableVersion(1);
        collectable.hear(report.build());
        assertThat(collectable.beside(NO_PIN)).isEqualTo(HELD);

        collectable.hear(report.setTableVersion(2).build());
        assertThat(collectable.beside(NO_PIN)).isEqualTo(HELD);

        collectable.hear(report.setCollectableVersion(2).build());
        assertThat(collectable.beside(NO_PIN)).isEqualTo(900);
    }
}
