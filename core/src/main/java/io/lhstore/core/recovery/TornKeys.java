package io.lhstore.core.recovery;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtMark;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of one bucket that a torn transaction has written, and whose newest version will not go on showing that:
 * it is a deletion, or another transaction's, which may be based on the torn one. These need marks.
 */
final class TornKeys {
    private final List<Doubt> rules;
    private final Set<ByteString> locked;
    private final LostHalves halves;
    private final Map<ByteString, DoubtMark.Builder> marks = new LinkedHashMap<>();

    /** The key whose last version so far is a torn value. It needs no mark unless another follows. */
    private @Nullable ByteString showsIt;

    private boolean foundNew;

    /**
     * @param rules newest first
     * @param locked the keys that may yet be written by a transaction which has read them
     * @param halves is told where the torn transactions' other writes were
     */
    TornKeys(List<Doubt> rules, Set<ByteString> locked, LostHalves halves) {
        this.halves = halves;
        this.rules = rules;
        this.locked = locked;
    }

    void read(RowChange row) {
        RowChange.CommitMarker commit = RowPass.commitOf(row);
        if (commit == null || KeyKind.of(commit.key()) != KeyKind.USER) {
            return;
        }
        ByteString key = commit.key();
        if (!(row instanceof RowChange.Version) || !key.equals(showsIt)) {
            leaveKey();
        }
        Doubt rule = rules.stream()
                .filter(each -> Doubts.tears(each, commit.start(), commit.commit(), commit.footprint()))
                .findFirst()
                .orElse(null);
        if (rule != null) {
            halves.add(rules, commit.start(), commit.commit(), commit.footprint());
            foundNew |= Doubts.awaitsReview(rule);
            DoubtMark.Builder torn =
                    marks.computeIfAbsent(key, _ -> DoubtMark.newBuilder().setKey(key));
            torn.setDoubt(Math.max(torn.getDoubt(), rule.getId()))
                    .setTransaction(Math.max(torn.getTransaction(), commit.start()));
        }
        DoubtMark.Builder mark = marks.get(key);
        if (mark != null && row instanceof RowChange.Version version) {
            mark.setWrittenStart(version.start()).setWrittenCommit(version.commit());
            showsIt = rule != null && rule.getId() == mark.getDoubt() && version.value() != null ? key : null;
        }
    }

    private void leaveKey() {
        if (showsIt != null && !locked.contains(showsIt)) {
            marks.remove(showsIt);
        }
        showsIt = null;
    }

    /** Whether a rule that awaits its review concerns any key here. */
    boolean foundNew() {
        return foundNew;
    }

    List<DoubtMark> marks() {
        leaveKey();
        return marks.values().stream().map(DoubtMark.Builder::build).toList();
    }
}
