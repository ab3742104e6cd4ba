package io.lhstore.core.replica;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Span;
import io.lhstore.core.pace.Allowance;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.replica.chunks.RowFeed;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.EventLog.Kind;
import io.lhstore.core.runtime.GrowingPatience;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.SnapshotAck;
import io.lhstore.protocol.wire.SnapshotPart;
import io.lhstore.raft.Leader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Streams snapshots to replicas that the log can't help, a few at a time and under one rate limit for the node. */
final class SnapshotSender {
    /** A copy is given up after so many losses of one part, or election periods with no answer. A slow link earns more. */
    private static final int ATTEMPTS = 5;

    /** After so many election periods a copy is slow, and the rest of its rows is read ahead. */
    private static final int PERIODS_UNTIL_SLOW = 15;

    /** At most so many small copies that wait only for a slow receiver's disk count as one. */
    private static final int SETTLING_AS_ONE = 16;

    private record Destination(int group, int node) {}

    private record Wish(Replica replica, long askedAt) {}

    private final Context context;
    private final int partBytes;
    private final long resendMillis;
    private final GrowingPatience answers;
    private final List<Transfer> transfers = new ArrayList<>();

    /** Offers that were refused make way for others. */
    private final Map<Destination, Long> restingUntil = new HashMap<>();

    /** When each destination that found no room last asked, in the order in which they first did. */
    private final Map<Destination, Wish> waiting = new LinkedHashMap<>();

    /** By group, until when the receiver of its last snapshot may still be taking the entries after it. */
    private final Map<Integer, Long> catchingUpUntil = new HashMap<>();

    private final Allowance allowance = new Allowance();

    SnapshotSender(Context context) {
        this.context = context;
        partBytes = context.settings.getInt(Setting.BATCH_BYTES);
        resendMillis = context.settings.get(Setting.ELECTION_MILLIS);
        answers = new GrowingPatience(context, ATTEMPTS);
    }

    void start(Replica replica, int node) {
        start(new Destination(replica.group(), node), new Wish(replica, context.now()));
    }

    private void start(Destination destination, Wish wish) {
        Replica replica = wish.replica;
        int node = destination.node;
        Leader leader = replica.raft().leading();
        Machine machine = replica.machine();
        if (leader != null
                && machine != null
                && !restingUntil.containsKey(destination)
                && transfers.stream().noneMatch(transfer -> transfer.destination.equals(destination))
                && !awaitsMend(replica)
                && hasTurn(destination, wish)
                && isChecked(replica.range(), leader, node)) {
            waiting.remove(destination);
            leader.snapshotOffered(node);
            Transfer transfer = new Transfer(replica, leader, destination, new UnsentState(machine));
            transfers.add(transfer);
            transfer.offer(machine);
        }
    }

    /** A copy with a hole could replace, or let a move remove, the last sound one. */
    private boolean awaitsMend(Replica replica) {
        Range range = replica.range();
        return range != null && context.rows.mending().awaitsMend(Span.of(range));
    }

    /**
     * Groups ask in the same order at every heartbeat. Without a queue, a few whose offers are refused until their parent
     * has had its snapshot could keep the parent out for ever.
     */
    private boolean hasTurn(Destination destination, Wish wish) {
        waiting.put(destination, wish);
        return waiting.keySet().stream().limit(room()).anyMatch(destination::equals);
    }

    private long room() {
        long taken = transfers.stream().mapToLong(Transfer::weight).sum() / partBytes;
        return Math.max(0, context.settings.get(Setting.SNAPSHOTS_AT_ONCE) - taken);
    }

    /** What a slow node's answers may take, if its group serves nobody until it has the snapshot. Otherwise 0. */
    private long urgentAllowance(Replica replica, int node) {
        long allowed = context.pace.answerAllowance(node);
        Leader leader = replica.raft().leading();
        return allowed > 0 && leader != null && leader.misses(node) ? allowed : 0;
    }

    /** A slow node asks only once a sync, so it keeps its place for longer, and need not ask again when its turn comes. */
    private void serveWaiting() {
        long patience = 3 * context.settings.get(Setting.HEARTBEAT_MILLIS);
        waiting.entrySet()
                .removeIf(each -> context.now() - each.getValue().askedAt
                        > patience + urgentAllowance(each.getValue().replica, each.getKey().node));
        for (Destination next : waiting.keySet().stream().limit(room()).toList()) {
            Wish wish = waiting.get(next);
            if (wish != null && urgentAllowance(wish.replica, next.node) > 0) {
                start(next, wish);
            }
        }
    }

    /** Only a voter that has kept its disk has rows to lose. */
    private boolean isChecked(@Nullable Range range, Leader leader, int node) {
        return range == null
                || !leader.isIntactVoter(node)
                || context.rows.mending().vouchesFor(range);
    }

    /** Whether a snapshot is on its way or has just arrived. Without the entries after it, another would be needed. */
    boolean needsTail(Replica replica) {
        return catchingUpUntil.containsKey(replica.group())
                || transfers.stream().anyMatch(transfer -> transfer.replica == replica);
    }

    /** Commits wait behind a part, on the link and in its receiver's log. */
    private int chunkBytes() {
        return context.copyPace.isLimited() ? partBytes / 4 : partBytes;
    }

    private long oldestMillis() {
        long oldest = 0;
        for (Transfer transfer : transfers) {
            oldest = Math.max(oldest, context.now() - transfer.startedAt);
        }
        return oldest;
    }

    void describe(GroupFact.Builder fact) {
        for (Transfer transfer : transfers) {
            if (transfer.destination.group == fact.getGroup()) {
                fact.setCopiedBytes(fact.getCopiedBytes() + transfer.bytesSent);
            }
        }
        fact.setCopyWaits(waiting.keySet().stream().anyMatch(destination -> destination.group == fact.getGroup()));
    }

    void acknowledged(int from, SnapshotAck ack) {
        answers.observe(from, ack.getTransfer());
        for (Transfer transfer : List.copyOf(transfers)) {
            if (transfer.id == ack.getTransfer()) {
                heard(transfer.destination.node);
                transfer.acknowledged(ack);
            }
        }
    }

    /** The parts for one node wait in one queue, so an answer to any shows that all are getting on. */
    private void heard(int node) {
        for (Transfer transfer : transfers) {
            if (transfer.destination.node == node) {
                transfer.silentPeriods = 0;
            }
        }
    }

    void tick() {
        context.unsentLockBytes = 0;
        for (Transfer transfer : transfers) {
            context.unsentLockBytes += transfer.unsentState.keptBytes();
        }
        context.disk.observeCopyAge(oldestMillis());
        context.copyPace.tick();
        long limit = context.settings.get(Setting.SNAPSHOT_BYTES_PER_SECOND);
        allowance.earn(context.now(), Math.min(limit, context.copyPace.bytesPerSecond()), partBytes);
        if (!waiting.isEmpty()) {
            serveWaiting();
        }
        if (!restingUntil.isEmpty()) {
            restingUntil.values().removeIf(until -> until <= context.now());
        }
        catchingUpUntil.values().removeIf(until -> until <= context.now());
        if (!transfers.isEmpty()) {
            // Each gets the allowance first in turn.
            transfers.add(transfers.removeFirst());
            List.copyOf(transfers).forEach(Transfer::tick);
        }
    }

    private final class Transfer {
        final long id = context.random.nextLong();
        final Destination destination;
        private final Replica replica;
        private final Leader leader;
        private final long startedAt = context.now();
        private final UnsentState unsentState;
        private @Nullable RowFeed rows;
        private long readAheadAt = startedAt + PERIODS_UNTIL_SLOW * resendMillis;
        private boolean ended;
        private int parts;
        private long bytesSent;
        private @Nullable SnapshotPart unacknowledged;
        private long sentAt;
        private int attempts;
        private int silentPeriods;

        /** It was read while an empty part was on its way. */
        private @Nullable ByteString nextChunk;

        /**
         * The number of the probes that follow the last copy of a part. No part has a negative one, so a receiver of any
         * release stores nothing for it, and answers.
         */
        private int probe;

        /** One of those has been answered, so that copy is no longer on its way. */
        private boolean overtaken;

        Transfer(Replica replica, Leader leader, Destination destination, UnsentState state) {
            this.replica = replica;
            this.leader = leader;
            this.destination = destination;
            unsentState = state;
        }

        /** A part's size is one turn. Small copies that have been sent whole share a turn, and so the receiver's syncs. */
        long weight() {
            boolean settling = unacknowledged != null
                    && unacknowledged.getLast()
                    && urgentAllowance(replica, destination.node) > 0;
            return settling ? Math.clamp(bytesSent, Math.ceilDiv(partBytes, SETTLING_AS_ONE), partBytes) : partBytes;
        }

        void offer(Machine machine) {
            Range range = replica.range();
            if (range != null) {
                rows = new RowFeed(context, range, SnapshotSender.this::chunkBytes, this::proceed);
            }
            send(SnapshotPart.newBuilder()
                    .setTerm(replica.raft().term())
                    .setPoint(replica.raft().appliedPoint())
                    .setLevel(machine.level())
                    .setBytes(replica.bytes())
                    .setLockBytes(machine.lockBytes())
                    .setMissed(leader.misses(destination.node))
                    .addAllSplits(machine.splits()));
        }

        void acknowledged(SnapshotAck ack) {
            if (unacknowledged == null || (ack.getNumber() != unacknowledged.getNumber() && ack.getNumber() != probe)) {
                return;
            }
            if (ack.getNumber() == probe) {
                // The receiver may be holding the part's answer back, to set the pace.
                sentAt = overtaken ? sentAt : context.now();
                overtaken = true;
            } else if (ack.getRefused()) {
                restingUntil.put(destination, context.now() + resendMillis / 2);
                end();
            } else if (unacknowledged.getLast()) {
                context.count(Counter.SNAPSHOTS_SENT);
                catchingUpUntil.put(destination.group, context.now() + ATTEMPTS * resendMillis);
                note("sent");
                end();
            } else {
                if (ack.getNumber() == 0) {
                    leader.snapshotAccepted(
                            destination.node, unacknowledged.getPoint().getIndex());
                }
                unacknowledged = null;
                proceed();
            }
        }

        void tick() {
            boolean overdue = unacknowledged != null && context.now() - sentAt > resendMillis;
            long granted = overdue ? answers.grant(destination.node) : 0;
            long patience = (granted + context.pace.answerAllowance(destination.node)) / resendMillis;
            boolean ranOut = overdue && Math.max(attempts, 1 + silentPeriods) >= patience;
            if (ranOut) {
                answers.ranOut(id, granted);
            }
            if (ranOut || replica.raft().leading() != leader) {
                note("gave up");
                end();
            } else if (unacknowledged != null && overdue) {
                repeat(unacknowledged);
            } else {
                proceed();
            }
            if (!ended && rows != null && context.now() >= readAheadAt) {
                readAheadAt = context.now() + resendMillis;
                rows.readAhead();
            }
        }

        /** A second copy of rows or state that are still on their way would only slow a slow link further. */
        private void repeat(SnapshotPart part) {
            if (overtaken || part.getNumber() == 0) {
                transmit(part);
                return;
            }
            silentPeriods++;
            SnapshotPart.Builder empty = SnapshotPart.newBuilder()
                    .setGroup(destination.group)
                    .setTransfer(id)
                    .setNumber(probe);
            post(empty.setChecksum(RowChunks.checksum(empty)).build());
        }

        private void proceed() {
            if (ended || unacknowledged != null) {
                return;
            }
            ByteString read = nextChunk;
            if (read != null) {
                nextChunk = null;
                send(SnapshotPart.newBuilder().setRows(read).setLast(read.isEmpty()));
                return;
            }
            if (allowance.isUsedUp() || (rows != null && !rows.isReady())) {
                // A receiver gives up on a silent sender, so a long wait is bridged by empty parts.
                if (context.now() - sentAt > resendMillis) {
                    send(SnapshotPart.newBuilder());
                }
                return;
            }
            if (!unsentState.isEmpty() || rows == null) {
                ByteString piece = unsentState.next(partBytes);
                send(SnapshotPart.newBuilder().setState(piece).setLast(rows == null && unsentState.isEmpty()));
                return;
            }
            rows.next(chunk -> {
                if (chunk == null) {
                    note("lost a part of");
                    end();
                } else {
                    nextChunk = chunk;
                    proceed();
                }
            });
        }

        private void send(SnapshotPart.Builder part) {
            unacknowledged = part.setGroup(destination.group)
                    .setTransfer(id)
                    .setNumber(parts++)
                    .setSafePoint(context.safePoint())
                    .setDeletionsFrom(context.deletionsFrom())
                    .setChecksum(RowChunks.checksum(part))
                    .build();
            attempts = 0;
            transmit(unacknowledged);
        }

        private void transmit(SnapshotPart part) {
            attempts++;
            probe--;
            overtaken = false;
            post(part);
        }

        private void post(SnapshotPart part) {
            sentAt = context.now();
            bytesSent += part.getSerializedSize();
            allowance.spend(part.getSerializedSize());
            context.copyPace.copied(part.getSerializedSize());
            context.counters.add(Counter.SNAPSHOT_BYTES, part.getSerializedSize());
            context.outbox.send(
                    destination.node,
                    PeerMessage.newBuilder().setSnapshotPart(part).build());
        }

        private void note(String outcome) {
            replica.note(
                    Kind.SNAPSHOTS,
                    () -> "%s a snapshot to node %d, after %d bytes and %d ms"
                            .formatted(outcome, destination.node, bytesSent, context.now() - startedAt));
        }

        private void end() {
            ended = true;
            transfers.remove(this);
            if (rows != null) {
                rows.close();
            }
        }
    }
}
