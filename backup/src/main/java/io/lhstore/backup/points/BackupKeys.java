package io.lhstore.backup.points;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.MergedLinks;
import io.lhstore.backup.format.Tally;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.Scan;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Reads the keys of a chain with no cluster. */
public final class BackupKeys {
    /** Its values are as nodes store them. */
    public interface Taker {
        void take(Response.Entry entry) throws IOException;
    }

    private BackupKeys() {}

    /** Gives what that scan would have given at the chain's snapshot. */
    public static void scan(Chain chain, Scan scan, Taker taker) throws IOException {
        scan.checkResumesByHash();
        Range range = new Range(Keys.position(scan.from()), scan.filter().getLast());
        if (Long.compareUnsigned(range.first(), range.last()) > 0) {
            return;
        }
        Gaps skipped = scan.gaps();
        for (KeyGap gap : chain.gapsIn(List.of(range), skipped != null)) {
            Objects.requireNonNull(skipped).add(Gap.decode(gap));
        }
        read(chain, List.of(range), Archive::at, new Tally(), entry -> {
            ByteString key = entry.getKey();
            if (ScanFilters.accepts(scan.filter(), key)
                    && Keys.ORDER.compare(key, scan.from()) >= 0
                    && !key.equals(ReservedRows.RESTORE_MARK)) {
                taker.take(entry);
            }
        });
    }

    /** Gives each key of those ranges once, in one pass over each link. */
    public static void read(Chain chain, List<Range> ranges, Function<String, Archive> places, Tally tally, Taker taker)
            throws IOException {
        RangeSet wanted = new RangeSet();
        ranges.forEach(wanted::add);
        try (MergedLinks entries = new MergedLinks(chain.filesFor(ranges), places, tally, null)) {
            for (Response.Entry entry; (entry = entries.next()) != null; ) {
                long position = Keys.position(entry.getKey());
                if (wanted.covers(new Range(position, position))) {
                    taker.take(entry);
                }
            }
        }
    }
}
