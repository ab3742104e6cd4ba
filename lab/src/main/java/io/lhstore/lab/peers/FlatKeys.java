package io.lhstore.lab.peers;

import io.lhstore.bench.workload.Dataset;
import io.lhstore.client.Key;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The peers have one ordered key space: the row, a zero byte, and the column. The workloads' rows have no zero. */
final class FlatKeys {
    private static final byte[] LINK = Dataset.LINK.getBytes(StandardCharsets.UTF_8);

    private FlatKeys() {}

    static byte[] flatten(Key key) {
        byte[] row = key.row();
        byte[] column = key.column();
        return ByteBuffer.allocate(row.length + 1 + column.length)
                .put(row)
                .put((byte) 0)
                .put(column)
                .array();
    }

    static Key parse(byte[] flat) {
        int zero = 0;
        while (flat[zero] != 0) {
            zero++;
        }
        return Key.of(Arrays.copyOf(flat, zero), Arrays.copyOfRange(flat, zero + 1, flat.length));
    }

    static byte[] linksStart(Key page) {
        return flatten(Key.of(page.row(), LINK));
    }

    static byte[] linksEnd(Key page) {
        byte[] end = linksStart(page);
        end[end.length - 1]++;
        return end;
    }
}
