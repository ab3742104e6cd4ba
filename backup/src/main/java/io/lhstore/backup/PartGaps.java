package io.lhstore.backup;

import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.protocol.Range;
import java.util.List;

/**
 * What one part leaves out. The gaps of all parts travel in one message, so each has a share of that. Keys beyond it are not
 * named: one range then covers all of the part's gaps.
 */
final class PartGaps {
    private static final int BYTES_FOR_ALL = 4 << 20;
    private static final int LEAST_BYTES = 128;

    private final Gaps kept = new Gaps();
    private long room;

    PartGaps(Range part) {
        double share = Math.scalb((double) ((part.last() - part.first()) >>> 1), -63);
        room = Math.max(LEAST_BYTES, (long) (BYTES_FOR_ALL * share));
    }

    void add(Gap gap) {
        room -= gap.key() == null ? 0 : gap.encoded().getSerializedSize();
        kept.add(gap);
        if (room < 0) {
            List<Gap> all = kept.take();
            kept.add(new Gap(
                    all.stream().map(Gap::first).min(Long::compareUnsigned).orElseThrow(),
                    all.stream().map(Gap::last).max(Long::compareUnsigned).orElseThrow(),
                    null));
        }
    }

    List<Gap> list() {
        return kept.list();
    }
}
