package io.lhstore.storage;

import io.lhstore.core.io.Rows;
import io.lhstore.core.io.RowsContract;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

class RocksRowsTest extends RowsContract {
    private final TestFolder folder = new TestFolder();

    @TempDir
    Path path;

    @Override
    protected Rows restart() {
        return folder.reopen(path).rows();
    }

    @AfterEach
    void close() {
        folder.close();
    }
}
