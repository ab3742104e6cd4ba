package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** One page of a scan or a listing, as a client was sent it by a node of that generation. */
record ScannedPage(Request request, Response response, long generation) {
    /** Its entries, and as absent those of the known keys that it would have had. */
    Map<ByteString, Optional<ByteString>> reads(Collection<ByteString> known) {
        Map<ByteString, Optional<ByteString>> reads = new LinkedHashMap<>();
        known.stream().filter(this::covers).forEach(key -> reads.put(key, Optional.empty()));
        response.getGapsList().forEach(gap -> reads.remove(gap.getKey()));
        response.getEntriesList().forEach(entry -> reads.put(entry.getKey(), Optional.of(entry.getValue())));
        return reads;
    }

    private boolean covers(ByteString key) {
        return key.startsWith(request.getScan().getPrefix())
                && Keys.ORDER.compare(key, request.getKey()) >= 0
                && RowSpan.isBelow(key, request.getScan().getEnd())
                && (response.getResume().isEmpty()
                        || RowSpan.isBelow(key, response.getResume())
                                != request.getScan().getBackwards())
                && KeyKind.of(key) == KeyKind.USER
                && ScanFilters.accepts(request.getScan(), key);
    }
}
