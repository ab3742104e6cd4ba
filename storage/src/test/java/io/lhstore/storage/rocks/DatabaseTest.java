package io.lhstore.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.storage.os.Libc;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class DatabaseTest {
    /** The errors are ENOSPC, EDQUOT and EIO. The wording is that of RocksDB, which gives these no subcode. */
    @ParameterizedTest
    @CsvSource({
        "Unable to persist options., 28,  true",
        "Unable to persist options., 122, true",
        "Unable to persist options., 5,   false",
        "While appending to file,    122, false"
    })
    void onlyWhatRocksDbCanRepeatWaitsForRoom(String doing, int error, boolean waits) {
        String message = doing + ": IO error: " + Libc.describe(error);
        Status status = new Status(Status.Code.IOError, Status.SubCode.None, message);
        assertThat(Database.isDiskFull(new RocksDBException(message, status))).isEqualTo(waits);
    }
}
