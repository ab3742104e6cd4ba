package io.lhstore.backup;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A file's bytes, none of which is handed out before it is verified. A first pass checks the file's SHA-256 and notes a
 * CRC of each block. The second holds each block back until it has that CRC.
 */
final class VerifiedStream extends InputStream {
    private static final int BLOCK_BYTES = 128 << 10;

    private final Archive archive;
    private final String file;
    private final PrimitiveIterator.OfInt crcs;
    private final byte[] block = new byte[BLOCK_BYTES];
    private final InputStream in;
    private int position;
    private int limit;
    private boolean changed;

    /** The tally only ends the first pass, if the errand is abandoned. */
    VerifiedStream(Archive archive, String file, String sha256, Tally tally) throws IOException {
        this.archive = archive;
        this.file = file;
        MessageDigest digest = Contents.digest("SHA-256");
        IntStream.Builder noted = IntStream.builder();
        try (InputStream first = archive.read(file)) {
            for (int length; (length = first.readNBytes(block, 0, BLOCK_BYTES)) > 0; ) {
                digest.update(block, 0, length);
                noted.add(crc(block, length));
                tally.add(0, 0);
            }
        }
        if (!HexFormat.of().formatHex(digest.digest()).equalsIgnoreCase(sha256)) {
            throw new DamagedBackupException(archive, file, "does not match " + Contents.SUMS);
        }
        crcs = noted.build().iterator();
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
            int length = in.readNBytes(block, 0, BLOCK_BYTES);
            changed = crc(block, length) != crcs.nextInt();
            position = 0;
            limit = length;
        }
        if (changed) {
            throw new DamagedBackupException(archive, file, "does not match " + Contents.SUMS);
        }
        return position < limit;
    }

    private static int crc(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
