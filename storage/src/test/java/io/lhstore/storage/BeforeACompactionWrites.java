package io.lhstore.storage;

import org.rocksdb.AbstractEventListener;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationReason;

/** Runs a step in the thread of a compaction of the versions, before each table that it writes. */
public final class BeforeACompactionWrites extends AbstractEventListener {
    private final Runnable step;

    public BeforeACompactionWrites(Runnable step) {
        super(EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED);
        this.step = step;
    }

    @Override
    public void onTableFileCreationStarted(TableFileCreationBriefInfo table) {
        if (table.getReason() == TableFileCreationReason.COMPACTION
                && table.getColumnFamilyName().equals("default")) {
            step.run();
        }
    }
}
