package io.lhstore.client.admin;

import io.lhstore.client.Table;
import io.lhstore.client.driver.Pager;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * How much a table holds now, without old versions and replicas.
 *
 * @param bytes of its keys, and of their values as they are stored
 * @param share of all hashes that was read. Below 1, both figures are scaled up from that, and may miss a small table
 */
public record TableSize(long keys, long bytes, double share) {
    private static final int SAMPLE_KEYS = 100_000;
    private static final int SAMPLE_BYTES = 16 << 20;

    /** Each range is as large as all before it, and none follows one that took so long. */
    private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** So that the first range has about 100 MB of a petabyte. */
    private static final int FIRST_RANGE_BITS = 40;

    /** Rows are hashed, so any range of positions is a fair sample. Nodes pass the other tables' keys in it too. */
    static TableSize sample(Table table, long timestamp, Copying copying) {
        long keys = 0;
        long bytes = 0;
        long first = 0;
        for (int bits = FIRST_RANGE_BITS; ; bits++) {
            long began = System.nanoTime();
            long last = -1L >>> (Long.SIZE - bits);
            Pager pages = copying.pages(timestamp, table.scan().positions(first, last));
            for (List<Response.Entry> page; (page = pages.next()) != null; ) {
                for (Response.Entry entry : page) {
                    if (keys >= SAMPLE_KEYS || bytes >= SAMPLE_BYTES) {
                        return scaled(keys, bytes, Keys.position(entry.getKey()));
                    }
                    keys++;
                    bytes += entry.getKey().size() + (long) entry.getValue().size();
                }
            }
            if (last == -1 || System.nanoTime() - began > SAMPLE_NANOS) {
                return scaled(keys, bytes, last);
            }
            first = last + 1;
        }
    }

    private static TableSize scaled(long keys, long bytes, long lastPosition) {
        double share = ((lastPosition >>> 1) + 1.0) / 0x1p63;
        return new TableSize(Math.round(keys / share), Math.round(bytes / share), share);
    }
}
