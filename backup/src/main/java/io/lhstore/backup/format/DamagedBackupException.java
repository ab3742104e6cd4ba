package io.lhstore.backup.format;

import io.lhstore.backup.archive.Archive;

/** A backup is not what its writer left. No other node and no second try would find otherwise. */
public final class DamagedBackupException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    DamagedBackupException(Archive archive, String file, String flaw) {
        this(archive + "/" + file + " " + flaw);
    }

    public DamagedBackupException(String flaw) {
        super("the backup is damaged: " + flaw);
    }
}
