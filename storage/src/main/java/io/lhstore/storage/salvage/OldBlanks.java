package io.lhstore.storage.salvage;

import static io.lhstore.storage.lookup.BlockReader.TRAILER_BYTES;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.parity.Parities;
import io.lhstore.storage.rocks.BlankSearch;
import io.lhstore.storage.rocks.ZeroedTables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.slf4j.LoggerFactory;

/**
 * Earlier versions {@linkplain BadBlock blanked} some blocks with zeros and a count of all the zeros' words, as places to
 * start reading from. RocksDB now refuses those. So a {@link BlankSearch} gives them a form that it reads.
 */
public final class OldBlanks {
    private static final int FORMAT_THAT_LEFT_NO_SIGN = 5;
    private static final int LAST_FORMAT_WITH_THEM = 6;
    private static final int READ_BYTES = 1 << 20;

    private OldBlanks() {}

    /**
     * Before a folder's format is raised from this one. It spares a node that has lost a block the restart that it would
     * need once RocksDB meets the blank.
     */
    public static void foresee(Path folder, int format, Disk disk) throws IOException {
        Path contents = folder.resolveSibling(".");
        if (format == FORMAT_THAT_LEFT_NO_SIGN
                || (format == LAST_FORMAT_WITH_THEM
                        && (SavedHoles.existIn(contents) || Disk.exists(contents.resolve(LostKeys.NAME))))) {
            new BlankSearch(folder, disk).request();
        }
    }

    /** Before RocksDB opens the folder, and after its format is raised: earlier versions know no {@link ZeroedTables}. */
    public static void renewIfDue(Path folder, Disk disk) throws IOException {
        BlankSearch search = new BlankSearch(folder, disk);
        if (!search.isDue() || !Disk.exists(folder)) {
            return;
        }
        LoggerFactory.getLogger(OldBlanks.class).info("reading all tables in {} once, for the upgrade", folder);
        ZeroedTables zeroed = new ZeroedTables(folder, disk);
        for (Path table : Disk.list(folder)) {
            for (BadBlock blank : table.toString().endsWith(".sst") ? findIn(table) : List.<BadBlock>of()) {
                Parities.ofTables(folder.resolveSibling(".")).forget(table);
                blank.writeEmpty(zeroed);
            }
        }
        search.finish();
    }

    private static List<BadBlock> findIn(Path table) throws IOException {
        List<BadBlock> found = new ArrayList<>();
        NavigableSet<Long> lostPages = new TreeSet<>();
        try (FileChannel file = FileChannel.open(table)) {
            long size = file.size();
            ByteBuffer some = ByteBuffer.allocate(READ_BYTES);
            // The last four bytes, as a number, and the zeros just before them.
            int count = -1;
            long zeros = 0;
            for (long at = 0; at < size; at += READ_BYTES) {
                int length = BadSectors.read(table, file, at, some.clear(), lostPages::add)
                        .limit();
                for (int i = 0; i < length; i++) {
                    zeros = (byte) count == 0 ? zeros + 1 : 0;
                    count = (count >>> Byte.SIZE) | (some.get(i) << (Integer.SIZE - Byte.SIZE));
                    long bytes = (count + 1L) * Integer.BYTES;
                    long end = at + i + 1;
                    if (count > 1 && bytes - Integer.BYTES <= zeros && end + TRAILER_BYTES <= size) {
                        found.add(new BadBlock(table, end - bytes, Math.toIntExact(bytes), false));
                    }
                }
            }
        }
        List<BadBlock> sound = new ArrayList<>();
        for (BadBlock block : found) {
            long end = block.offset() + block.size() + TRAILER_BYTES;
            // Zeros in a value look the same, but have no checksum of their own.
            if (lostPages
                            .subSet(block.offset() - BadSectors.PAGE_BYTES + 1, end)
                            .isEmpty()
                    && !block.isBad()) {
                sound.add(block);
            }
        }
        return sound;
    }
}
