package io.lhstore.core.replica;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Mending.Keeping;
import io.lhstore.core.pace.Allowance;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.replica.chunks.SnapshotRoom;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.EventLog.Kind;
import io.lhstore.core.runtime.GrowingPatience;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Snapshot;
import io.lhstore.protocol.wire.SnapshotAck;
import io.lhstore.protocol.wire.SnapshotPart;
import io.lhstore.raft.Raft;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;

/** Installs snapshots. Every step goes through the log, so a crash at any point replays to the same place. */
final class SnapshotReceiver {
    /** For so many election periods a sender may be silent at first. */
    private static final int SILENT_PERIODS = 6;

    private static final class Install {
        final int sender;
        final SnapshotPart offer;
        ByteString state = ByteString.EMPTY;
        int received;
        long rowBytes;
        long heardAt;

        /** The parts with rows of the same sender's other snapshots, since the last word of this one. */
        int othersSince;

        Install(int sender, SnapshotPart offer) {
            this.sender = sender;
            this.offer = offer;
        }
    }

    private record Receipt(int sender, PeerMessage ack, int bytes, long arrivedAt) {}

    private final Context context;
    private final Replicas replicas;
    private final GrowingPatience patience;
    private final Map<Integer, Install> installs = new TreeMap<>();
    private final Queue<Receipt> receipts = new ArrayDeque<>();
    private final Allowance allowance = new Allowance();

    SnapshotReceiver(Context context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
        patience = new GrowingPatience(context, SILENT_PERIODS);
    }

    /** @param again delivers an offer once more, if it has to wait for a copy of the old rows */
    void receive(int from, SnapshotPart part, SnapshotRoom room, Runnable again) {
        if (part.getChecksum() != RowChunks.checksum(part)) {
            return;
        }
        patience.observe(from, part.getTransfer());
        Replica replica = replicas.encounter(part.getGroup());
        Install install = installs.get(part.getGroup());
        boolean accepted = true;
        if (!part.getRows().isEmpty()) {
            excuseWaitBehind(from);
        }
        if (install != null && install.offer.getTransfer() == part.getTransfer()) {
            install.heardAt = context.now();
            install.othersSince = 0;
            if (part.getNumber() == install.received + 1) {
                if (Groups.isBucket(replica.group()) && !part.getLast() && !room.hasRoomForNextPart()) {
                    // The sender repeats it for a while. The rows of a snapshot that is given up keep their room for
                    // long.
                    return;
                }
                store(replica, install, part);
            }
        } else if (part.getNumber() == 0 && isWelcome(from, replica, part, room)) {
            Machine old = replica.machine();
            int missedSplits = old == null ? 0 : Math.max(0, part.getLevel() - old.level());
            Keeping keeping = replica.keepRows(part.getBytes() << missedSplits, again);
            if (keeping == Keeping.COPYING) {
                return;
            }
            accepted = keeping == Keeping.SAFE;
            if (accepted) {
                begin(from, replica, part);
            }
        } else {
            accepted = false;
        }
        if (!accepted) {
            context.count(Counter.SNAPSHOTS_REFUSED);
        }
        PeerMessage ack = PeerMessage.newBuilder()
                .setSnapshotAck(SnapshotAck.newBuilder()
                        .setTransfer(part.getTransfer())
                        .setNumber(part.getNumber())
                        .setRefused(!accepted))
                .build();
        // Waiting for the rows, and not only the log, keeps a transfer from outrunning a slow disk.
        Receipt receipt = new Receipt(from, ack, part.getRows().size(), context.now());
        Runnable answer = () -> {
            if (receipt.bytes == 0) {
                context.outbox.send(from, ack);
            } else {
                receipts.add(receipt);
                acknowledge();
            }
        };
        if (accepted && mayRunAhead(part)) {
            answer.run();
        } else {
            context.rows.afterWritten(answer);
        }
        context.rows.writeSoon();
    }

    /** On a slow link, a part waits behind one of each other snapshot from its sender. */
    private void excuseWaitBehind(int sender) {
        for (Install install : installs.values()) {
            if (install.sender == sender && install.othersSince++ < context.settings.get(Setting.SNAPSHOTS_AT_ONCE)) {
                install.heardAt = context.now();
            }
        }
    }

    /** On a slow disk, a small bucket's parts share their syncs. The last one has ended its install, and so always waits. */
    private boolean mayRunAhead(SnapshotPart part) {
        Install install = installs.get(part.getGroup());
        return install != null
                && install.rowBytes < context.settings.get(Setting.BATCH_BYTES)
                && context.pace.diskAllowance() > 0
                && !context.disk.isFull();
    }

    /** Each answer brings the next part, so this sets the pace of all senders together. None waits until its part is repeated. */
    private void acknowledge() {
        long overdue = context.now() - context.settings.get(Setting.ELECTION_MILLIS) * 3 / 4;
        while (!receipts.isEmpty() && (!allowance.isUsedUp() || receipts.element().arrivedAt < overdue)) {
            Receipt receipt = receipts.remove();
            allowance.spend(allowance.isUsedUp() ? 0 : receipt.bytes);
            context.outbox.send(receipt.sender, receipt.ack);
        }
    }

    /** Gives up installs whose sender fell silent, or that a restart cut short. */
    void tick() {
        allowance.earn(context.now(), context.copyPace.bytesPerSecond(), 0);
        acknowledge();
        installs.values().removeIf(install -> {
            long granted = patience.grant(install.sender);
            boolean ranOut = context.now() - install.heardAt > granted + context.pace.answerAllowance();
            if (ranOut) {
                patience.ranOut(install.offer.getTransfer(), granted);
            }
            return ranOut;
        });
        for (Replica replica : List.copyOf(replicas.active())) {
            if (replica.isInstalling() && !installs.containsKey(replica.group())) {
                replica.note(Kind.SNAPSHOTS, () -> "dropped a snapshot that was cut short");
                replica.discard();
            }
        }
    }

    private boolean isWelcome(int from, Replica replica, SnapshotPart offer, SnapshotRoom room) {
        Raft raft = replica.raft();
        if (replicas.mover.isReplaced(replica.group(), offer.getPoint().getIndex())
                || !raft.hearLeader(from, offer.getTerm())) {
            return false;
        }
        LogPoint point = offer.getPoint();
        offer.getSplitsList().forEach(split -> raft.learnCommitted(split.getIndex(), split.getTerm()));
        boolean inLog = raft.learnCommitted(point.getIndex(), point.getTerm());
        replica.advance();
        boolean useless = replica.machine() != null ? inLog : point.getIndex() < raft.applied();
        boolean bucket = Groups.isBucket(replica.group());
        if (bucket) {
            discardReplacedChildren(replica, offer);
        }
        boolean busy = !installs.containsKey(replica.group())
                && installs.size() >= 2 * context.settings.get(Setting.SNAPSHOTS_AT_ONCE);
        // A member that missed the group's move could otherwise revive it on emptied former members.
        boolean outdated = replicas.mover.isRemoved(replica.group(), point.getConfigurationIndex());
        // A leader offers a full node its own bucket again only when the group can't do without it.
        boolean noRoom =
                context.disk.isFull() && !(replicas.mover.isHome(replica.group()) && room.hasRoomFor(offer.getBytes()));
        // The copy may be what has filled the disk, and only giving up the rows wins that back.
        Range own = replica.machine() == null ? null : replica.range();
        boolean isKept = own != null && context.rows.mending().isKept(own, raft.applied());
        return !(useless
                || outdated
                || (!isKept && keepsRowsOfChildren(replica, offer))
                || (bucket && (busy || (noRoom && !isKept) || !fitsBesideOthers(offer, room)))
                || (bucket && replicas.claiming(Range.of(replica.group(), offer.getLevel()), replica) != null));
    }

    private void begin(int from, Replica replica, SnapshotPart offer) {
        replica.note(
                Kind.SNAPSHOTS,
                () -> "taking a snapshot of about %d bytes from node %d, at entry %d"
                        .formatted(offer.getBytes(), from, offer.getPoint().getIndex()));
        replica.beginInstall(offer.getLevel());
        Range range = replica.range();
        if (range != null) {
            context.rows.expectCopy(range);
        }
        Install install = new Install(from, offer);
        install.heardAt = context.now();
        installs.put(replica.group(), install);
    }

    /** A replica that has missed splits gives up its children's rows too, and the sender has checked only its own. */
    private boolean keepsRowsOfChildren(Replica replica, SnapshotPart offer) {
        Range own = replica.range();
        Machine machine = replica.machine();
        long applied = replica.raft().applied();
        if (own == null || machine == null || machine.level() >= offer.getLevel()) {
            return false;
        }
        Range splitOff = new Range(Range.of(replica.group(), offer.getLevel()).last() + 1, own.last());
        return !context.rows.mending().mayGiveUp(splitOff, applied);
    }

    /** Several that share too little room would all be cut short. One alone may try, since its size is an estimate. */
    private boolean fitsBesideOthers(SnapshotPart offer, SnapshotRoom room) {
        long others = installs.values().stream()
                .filter(install -> install.offer.getGroup() != offer.getGroup())
                .mapToLong(install -> install.offer.getBytes())
                .sum();
        return others == 0 || room.canSpare(others + offer.getBytes());
    }

    /** A history that a rebuild has replaced may have split off buckets which the table never heard of. */
    private void discardReplacedChildren(Replica parent, SnapshotPart offer) {
        Replica other = replicas.claiming(Range.of(parent.group(), offer.getLevel()), parent);
        if (other != null
                && other.group() > parent.group()
                && other.machine() != null
                && Generations.isReplaced(
                        other.raft().lastIndex(), offer.getPoint().getIndex())) {
            other.discard();
        }
    }

    /** The node's thread does not look inside. */
    void write(Replica replica, ByteString chunk) {
        context.rows.receiveLater(
                Objects.requireNonNullElse(replica.range(), Range.ALL), chunk.size(), () -> RowChunks.decode(chunk));
    }

    private void store(Replica replica, Install install, SnapshotPart part) {
        install.received++;
        install.rowBytes += part.getRows().size();
        install.state = install.state.concat(part.getState());
        context.raiseSafePoint(part.getSafePoint(), part.getDeletionsFrom());
        if (!part.getRows().isEmpty()) {
            replica.log(LogRecord.newBuilder().setRows(part.getRows()));
            write(replica, part.getRows());
            context.copyPace.copied(part.getRows().size());
        }
        if (part.getLast()) {
            installs.remove(replica.group());
            context.count(Counter.SNAPSHOTS_INSTALLED);
            replica.note(Kind.SNAPSHOTS, () -> "installed the snapshot");
            replica.install(Snapshot.newBuilder()
                    .setPoint(install.offer.getPoint())
                    .setState(install.state)
                    .build());
            if (Objects.requireNonNull(replica.machine()).readsOldVersions()) {
                // The sender may have removed them, whatever is pinned here.
                context.raiseSafePoint(part.getSafePoint(), part.getDeletionsFrom(), 0);
            }
            // It may lead before it is measured, and a size of 0 would set the balancer moving it back.
            replica.estimate(install.offer.getBytes());
            replica.advance();
        }
    }
}
