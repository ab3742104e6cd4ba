package io.lhstore.simulator.standby;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Every version that has reached a disk of the source, which is all that has committed there. */
final class SourceHistory {
    private final Map<ByteString, NavigableMap<Long, Version>> versions = new TreeMap<>(Keys.ORDER);

    void written(RowChange change) {
        if (change instanceof Version version) {
            versions.computeIfAbsent(version.key(), _ -> new TreeMap<>()).put(version.commit(), version);
        }
    }

    Map<ByteString, ByteString> keysAt(long snapshot) {
        Map<ByteString, ByteString> keys = new TreeMap<>(Keys.ORDER);
        versions.forEach((key, history) -> Optional.ofNullable(history.lowerEntry(snapshot))
                .filter(_ -> KeyKind.of(key) == KeyKind.USER)
                .map(last -> last.getValue().value())
                .ifPresent(value -> keys.put(key, value)));
        return keys;
    }

    /** The notices with a trigger that no run in the snapshot has seen. */
    List<ByteString> triggeredAt(long snapshot) {
        List<ByteString> notices = new ArrayList<>();
        versions.forEach((key, history) -> {
            if (KeyKind.of(key).notifies() && !Notices.isVoucher(key) && history.firstKey() < snapshot) {
                ByteString notice = Notices.notice(Notices.observer(key), Notices.subject(key));
                if (versions.getOrDefault(notice, new TreeMap<>()).headMap(snapshot).values().stream()
                        .noneMatch(run -> run.start() > history.firstKey())) {
                    notices.add(notice);
                }
            }
        });
        return notices;
    }
}
