package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.KeyKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which pages of the ledgers a notification was spilled to. The page that a run leaves is deleted in the same step. */
final class SpilledNotices {
    private final Map<ByteString, Set<ByteString>> pages = new HashMap<>();
    private RowChange.@Nullable Version last;

    void written(RowChange change) {
        RowChange.Version version = change instanceof RowChange.Version is ? is : null;
        ByteString stored = last == null ? null : last.value();
        if (last != null && stored != null && (version == null || !version.key().equals(last.key()))) {
            for (ByteString notice : Backlogs.noticesIn(stored.substring(1).toByteArray())) {
                pages.computeIfAbsent(notice, _ -> new HashSet<>()).add(last.key());
            }
        }
        last = version != null && KeyKind.of(version.key()) == KeyKind.PAGE ? version : null;
    }

    Set<ByteString> pagesOf(ByteString notice) {
        return pages.getOrDefault(notice, Set.of());
    }
}
