package io.lhstore.core.mend;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.CopyAnswer;
import io.lhstore.protocol.wire.CopyQuestion;
import io.lhstore.protocol.wire.MendAnswer.Verdict;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/**
 * Finds out whether a replica that is behind may give up rows. They may be other buckets' by now, of which its own leader
 * knows nothing, so it asks the nodes that the table names for each part. Nothing is stored: the rows stay that replica's
 * meanwhile, and a restart only asks again.
 */
@NullMarked
final class OldRows {
    /** In election periods: how long answers outlast the last interest in them, at the least. */
    private static final int PERIODS_KEPT = 10;

    private static final long FORGET_MILLIS = 3_600_000;

    private static final class Inquiry {
        /** Each node's latest. */
        final Map<Integer, CopyAnswer> answers = new TreeMap<>();

        long askedAt;

        /** Between the last two questions. An offer waits behind all others of its sender, however many they are. */
        long gap;

        Inquiry(long askedAt) {
            this.askedAt = askedAt;
        }
    }

    private final Context context;
    private final IntPredicate isRemoved;

    /** By the position that they are about. */
    private final Map<Long, Inquiry> inquiries = new HashMap<>();

    private boolean isKeeping;
    private long keptSince;
    private long keptAt;

    OldRows(Context context, IntPredicate isRemoved) {
        this.context = context;
        this.isRemoved = isRemoved;
    }

    void receive(int from, CopyAnswer answer) {
        Inquiry inquiry = inquiries.get(answer.getPosition());
        if (inquiry != null) {
            inquiry.answers.put(from, answer);
        }
    }

    /** Rows that are behind have missed deletions too, so erasure must know for how long they stay. */
    void noteKept() {
        keptAt = context.now();
        keptSince = isKeeping ? keptSince : keptAt;
        isKeeping = true;
    }

    void tick() {
        if (isKeeping || !inquiries.isEmpty()) {
            inquiries.values().removeIf(inquiry -> context.now() - inquiry.askedAt > FORGET_MILLIS);
            isKeeping &= context.now() - keptAt <= keptMillis();
            context.disk.observeKeptAge(isKeeping ? keptAt - keptSince : 0);
        }
    }

    private long keptMillis() {
        return PERIODS_KEPT * (context.settings.get(Setting.ELECTION_MILLIS) + context.pace.answerAllowance());
    }

    /** Goes by the answers so far, and asks again. */
    boolean areSpare(Range range, long applied) {
        boolean areSpare = true;
        for (long position = range.first(); ; ) {
            Placement owner = context.layout.placement(context.layout.owner(Long.reverse(position)));
            if (owner == null) {
                return false;
            }
            List<Integer> others = othersToAsk(owner, applied);
            Map<Integer, CopyAnswer> answers = ask(others, position, applied);
            Optional<Long> soundThrough = answers.values().stream()
                    .filter(answer -> answer.getVerdict() == Verdict.SOUND)
                    .map(CopyAnswer::getLast)
                    .findFirst();
            if (soundThrough.isEmpty() && !hasNobodyToMend(others, answers)) {
                areSpare = false;
                noteKept();
            }
            long last =
                    soundThrough.orElse(position | Range.of(0, owner.getLevel()).last());
            if (Long.compareUnsigned(last, range.last()) >= 0) {
                return areSpare;
            }
            position = last + 1;
        }
    }

    /** Nobody if a recovery has replaced these rows, or if their bucket has left this node, which took a whole copy. */
    List<Integer> othersToAsk(Placement owner, long applied) {
        if (!Layout.names(owner, context.self()) || Generations.isReplaced(applied, owner.getConfigIndex())) {
            return List.of();
        }
        return Stream.concat(owner.getReplicasList().stream(), owner.getTargetList().stream())
                .distinct()
                .filter(node -> node != context.self() && !isRemoved.test(node))
                .toList();
    }

    private static boolean hasNobodyToMend(List<Integer> others, Map<Integer, CopyAnswer> answers) {
        return others.stream()
                .map(answers::get)
                .allMatch(answer -> answer != null && answer.getVerdict() == Verdict.UNABLE);
    }

    private Map<Integer, CopyAnswer> ask(List<Integer> nodes, long position, long applied) {
        PeerMessage question = PeerMessage.newBuilder()
                .setCopyQuestion(CopyQuestion.newBuilder().setPosition(position).setApplied(applied))
                .build();
        nodes.forEach(node -> context.outbox.send(node, question));
        Inquiry inquiry = inquiries.computeIfAbsent(position, _ -> new Inquiry(context.now()));
        long gap = context.now() - inquiry.askedAt;
        if (gap > Math.max(keptMillis(), 2 * inquiry.gap)) {
            inquiry.answers.clear();
        }
        inquiry.gap = gap;
        inquiry.askedAt = context.now();
        return inquiry.answers;
    }
}
