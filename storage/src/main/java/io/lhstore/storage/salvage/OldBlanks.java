package io.lhstore.storage.salvage;

import static io.lhstore.storage.lookup.BlockReader.TRAILER_BYTES;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.parity.Parities;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.slf4j.LoggerFactory;

/**
 * Earlier versions {@linkplain BadBlock blanked} some blocks with zeros and a count of all the zeros' words, as places to
 * start reading from. RocksDB now refuses those. So a folder that may have lost a block has its tables read through once.
 */
public final class OldBlanks {
    private static final String RENEWED = "blanks_renewed";
    private static final int FORMAT_THAT_LEFT_NO_SIGN = 5;
    private static final int READ_BYTES = 1 << 20;

    private OldBlanks() {}

    /** Before RocksDB opens the folder, which has that disk format. */
    public static void renew(Path folder, int format, Disk disk) throws IOException {
        Path contents = folder.resolveSibling(".");
        if (Disk.exists(contents.resolve(RENEWED)) || !Disk.exists(folder)) {
            return;
        }
        if (format == FORMAT_THAT_LEFT_NO_SIGN
                || SavedHoles.existIn(contents)
                || Disk.exists(contents.resolve(LostKeys.NAME))) {
            LoggerFactory.getLogger(OldBlanks.class).info("reading all tables in {} once, for the upgrade", folder);
            for (Path table : Disk.list(folder)) {
                for (BadBlock blank : table.toString().endsWith(".sst") ? findIn(table) : List.<BadBlock>of()) {
                    Parities.ofTables(contents).forget(table);
                    blank.blankAgain();
                }
            }
        }
        disk.whenThereIsRoom(0, () -> Files.write(contents.resolve(RENEWED), new byte[0]));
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
