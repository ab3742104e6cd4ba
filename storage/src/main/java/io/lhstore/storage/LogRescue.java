package io.lhstore.storage;

import com.google.protobuf.ByteString;
import io.lhstore.core.node.LastChanges;
import io.lhstore.protocol.Range;
import io.lhstore.storage.log.ClosedLog;
import io.lhstore.storage.rocks.ReadOnlyVersions;
import io.lhstore.storage.rocks.State;
import io.lhstore.storage.rows.CheckpointFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;

/** Finds the commits in the log of {@link DamagedData}, which the rows of a {@link Rescue} may lack. */
public final class LogRescue {
    private LogRescue() {}

    /** If some of those commits may be missing, {@code gaps} gets the reason. */
    public static LastChanges read(Path contents, Range range, Consumer<String> gaps) {
        Path tables = contents.resolve(RocksRows.INDEX);
        if (!tables.toFile().exists()) {
            return LastChanges.none();
        }
        try (ReadOnlyVersions versions = new ReadOnlyVersions(tables)) {
            ClosedLog log = new ClosedLog(
                    contents.resolve(DataFolder.LOG),
                    contents.resolve(DataFolder.LOG_END),
                    FormatFile.read(contents).salt());
            LastChanges changes = LastChanges.replay(checkpoint(contents, versions), log::replay, range);
            // What ends before the tables could put older values over theirs.
            boolean reachesTables = log.last() >= versions.sequence();
            if (!reachesTables || !log.isWhole()) {
                gaps.accept("the log is unreadable after batch " + log.last());
            } else if (!log.hasEnd()) {
                gaps.accept(DataFolder.LOG_END + " is missing or damaged, so nothing shows that the log is whole");
            }
            return reachesTables ? changes : LastChanges.none();
        } catch (IOException | RocksDBException | RuntimeException e) {
            gaps.accept("the log can't be replayed (" + e + ")");
        } catch (OutOfMemoryError e) {
            gaps.accept("the log's keys don't fit the memory, so try a smaller --range");
        }
        return LastChanges.none();
    }

    private static ByteString checkpoint(Path contents, ReadOnlyVersions versions)
            throws IOException, RocksDBException {
        ByteBuffer name = versions.read(State.CHECKPOINT_FILE);
        try (Arena arena = Arena.ofConfined()) {
            return ByteString.copyFrom(
                    name.hasRemaining()
                            ? CheckpointFiles.readFile(contents.resolve(RocksRows.CHECKPOINTS), name, arena)
                            : versions.read(State.CHECKPOINT));
        }
    }
}
