package io.lhstore.storage.values;

import com.google.protobuf.ByteString;
import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the files of a {@link ValueLog} that is not open, without the list of them. */
public final class ClosedValues {
    private ClosedValues() {}

    /** Null if the value is missing or damaged. */
    public static @Nullable ByteString read(Path folder, long address, ByteString key, int valueBytes)
            throws IOException {
        Path path = ValueLog.path(folder, ValueFile.idOf(address));
        if (!Disk.exists(path)) {
            return null;
        }
        try (FileChannel file = FileChannel.open(path)) {
            ByteBuffer record = ByteBuffer.allocate(ValueFile.HEADER_BYTES + key.size() + valueBytes);
            int offset = (int) address;
            return ValueLog.valueIn(BadSectors.read(path, file, offset, record), address, key);
        }
    }
}
