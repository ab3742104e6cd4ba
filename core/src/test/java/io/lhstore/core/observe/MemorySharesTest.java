package io.lhstore.core.observe;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemorySharesTest {
    private static final int BUCKETS = 210;

    private final Layout layout = new Layout();
    private final MemoryShares shares =
            new MemoryShares(layout, Settings.DEFAULTS.with(Setting.NOTIFICATION_BYTES, 210_000));

    @Test
    void aNodeThatIsAloneInItsZoneHasRoomForAllThatItFollows() {
        place(1, 1);
        assertThat(bytesOfAll()).isEqualTo(210_000);

        place(2, 2);
        assertThat(bytesOfAll()).isEqualTo(2 * 210_000);
    }

    private long bytesOfAll() {
        return IntStream.range(0, BUCKETS)
                .mapToLong(bucket -> shares.bytesFor(bucket, 10))
                .sum();
    }

    /** The other two zones have ten nodes each. */
    private void place(long version, int nodesInThirdZone) {
        Table.Builder table = Table.newBuilder().setVersion(version).setBuckets(BUCKETS);
        table.getParametersBuilder().setReplicas(3);
        IntStream.rangeClosed(1, 20 + nodesInThirdZone)
                .forEach(id -> table.addMembers(Member.newBuilder().setId(id)));
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            table.addPlacementsBuilder()
                    .setGroup(bucket)
                    .setVersion(version)
                    .addAllReplicas(List.of(1 + bucket % 10, 11 + bucket % 10, 21 + bucket % nodesInThirdZone));
        }
        layout.apply(table.build());
    }
}
