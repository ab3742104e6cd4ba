package io.lhstore.backup.format;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.zip.CRC32C;

/**
 * A file's bytes, none of which is handed out before it is verified. A first pass checks the file's SHA-256 and notes a
 * CRC at the end of each block. The second holds each block back until it has that CRC. A restore has hundreds open, so
 * the blocks grow with the file, and take about as much memory as the CRCs.
 */
final class VerifiedStream extends InputStream {
    private static final int LEAST_BLOCK_BYTES = 8 << 10;

    private final Archive archive;
    private final String file;
    private final PrimitiveIterator.OfInt crcs;
    private final CRC32C crc = new CRC32C();
    private byte[] block = new byte[LEAST_BLOCK_BYTES];
    private final InputStream in;
    private int position;
    private int limit;
    private boolean changed;

    /** The tally only ends the first pass, if the errand is abandoned. */
    VerifiedStream(Archive archive, String file, String sha256, Tally tally) throws IOException {
        this.archive = archive;
        this.file = file;
        MessageDigest digest = Digests.of("SHA-256");
        int[] noted = new int[block.length / Integer.BYTES];
        int blocks = 0;
        try (InputStream first = archive.read(file)) {
            for (int length; (length = first.readNBytes(block, 0, block.length)) > 0; ) {
                digest.update(block, 0, length);
                noted[blocks++] = crcAfter(length);
                if (blocks == noted.length) {
                    blocks /= 2;
                    noted = Arrays.copyOf(noted, 2 * noted.length);
                    for (int i = 0; i < blocks; i++) {
                        noted[i] = noted[2 * i + 1];
                    }
                    block = new byte[2 * block.length];
                }
                tally.add(0, 0);
            }
        }
        crc.reset();
        if (!HexFormat.of().formatHex(digest.digest()).equalsIgnoreCase(sha256)) {
            throw new DamagedBackupException(archive, file, "does not match " + Contents.SUMS);
        }
        crcs = Arrays.stream(Arrays.copyOf(noted, blocks)).iterator();
        in = archive.read(file);
    }

    @Override
    public int read() throws IOException {
        return fill() ? block[position++] & 0xff : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, into.length);
        if (length == 0) {
            return 0;
        } else if (!fill()) {
            return -1;
        }
        int count = Math.min(length, limit - position);
        System.arraycopy(block, position, into, offset, count);
        position += count;
        return count;
    }

    @Override
    public void close() throws IOException {
        in.close();
    }

    /** Whether a byte is left. A parser may swallow the refusal, so it is repeated. */
    private boolean fill() throws IOException {
        if (!changed && position == limit && crcs.hasNext()) {
            int length = in.readNBytes(block, 0, block.length);
            changed = crcAfter(length) != crcs.nextInt();
            position = 0;
            limit = length;
        }
        if (changed) {
            throw new DamagedBackupException(archive, file, "does not match " + Contents.SUMS);
        }
        return position < limit;
    }

    /** Of all the bytes so far, so that two blocks can become one. */
    private int crcAfter(int length) {
        crc.update(block, 0, length);
        return (int) crc.getValue();
    }
}
