package io.lhstore.server;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import java.io.File;
import java.nio.file.Path;

/** What a node may set aside of a file system of this size. */
record DiskBudget(long bytes) {
    /** For one of so many loops. The folder need not exist yet. */
    static DiskBudget of(Path folder, int loops) {
        File nearest = folder.toAbsolutePath().toFile();
        while (!nearest.exists() && nearest.getParentFile() != null) {
            nearest = nearest.getParentFile();
        }
        return new DiskBudget(nearest.getTotalSpace() / loops);
    }

    /** The log takes twice what is written between two checkpoints. */
    Settings lowered(Settings settings) {
        return settings.atMost(Setting.DISK_RESERVE_BYTES, bytes / 16).atMost(Setting.CHECKPOINT_BYTES, bytes / 32);
    }
}
