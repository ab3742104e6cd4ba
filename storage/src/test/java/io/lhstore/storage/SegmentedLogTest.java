package io.lhstore.storage;

import io.lhstore.core.io.Log;
import io.lhstore.core.io.LogContract;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

class SegmentedLogTest extends LogContract {
    private final TestFolder folder = new TestFolder();

    @TempDir
    Path path;

    @Override
    protected Log restart() {
        return folder.reopen(path).log();
    }

    @AfterEach
    void close() {
        folder.close();
    }
}
