package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskBudgetTest {
    @Test
    void theReserveAndTheLogTakeAnEighthOfASmallDisk() {
        long disk = 5300L << 20;
        Settings small = new DiskBudget(disk).lowered(Settings.DEFAULTS);
        assertThat(small.get(Setting.DISK_RESERVE_BYTES) + 2 * small.get(Setting.CHECKPOINT_BYTES))
                .isEqualTo(disk / 8);
        assertThat(new DiskBudget(100L << 30).lowered(Settings.DEFAULTS).get(Setting.DISK_RESERVE_BYTES))
                .isEqualTo(1L << 30);
    }

    @Test
    void aFolderThatIsStillToBeMadeHasItsParentsDisk(@TempDir Path parent) {
        assertThat(DiskBudget.of(parent.resolve("a/b"), 1).bytes())
                .isEqualTo(parent.toFile().getTotalSpace());
    }
}
