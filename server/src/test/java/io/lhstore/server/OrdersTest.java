package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Sweep;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OrdersTest {
    @Test
    void aRemovedNodeIsNeitherUndrainedNorTrusted(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests().nodes(4).buckets(1));
                Store store = cluster.builder().timeout(Duration.ofMinutes(2)).connect()) {
            Admin admin = store.admin();
            cluster.kill(4);
            assertThat(admin.remove(4)).isTrue();
            assertThatThrownBy(() -> admin.trust(4))
                    .isInstanceOf(RefusedException.class)
                    .hasMessage("node 4 has been removed");
            assertThatThrownBy(() -> admin.undrain(4))
                    .isInstanceOf(RefusedException.class)
                    .hasMessage("node 4 has been removed");
        }
    }

    @Test
    void anEmptyPrefixIsRefusedBesideAnother() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Sweep.Task.delete().rowPrefix("").columnPrefix("c"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Sweep.Task.delete().rowPrefix("r").columnPrefix(new byte[0]));
    }
}
