package io.lhstore.raft;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.Marker;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A replica's role for one term that it won. Nothing leaves until {@link Raft#flush}. */
public final class Leader {
    /** Appends of full size that may be unacknowledged by one replica, or by all of a node's that lag. */
    static final int WINDOW = 8;

    /** Entries are held back from a follower only up to this size, beyond which a frame's own cost is nothing. */
    private static final int MOST_HELD_BYTES = 64 << 10;

    private final Raft raft;
    private final RaftLog log;
    private final RaftHost host;
    private final long firstIndex;
    private final Progress self;
    private final List<Progress> followers = new ArrayList<>();
    private List<Progress> voters = List.of();
    private long logged;

    /** Somebody waits for the entries up to here. Later ones may take a heartbeat or two to commit. */
    private long awaited;

    private long startedRound;
    private long awaitedRound;
    private boolean roundWanted;
    private long confirmedRound;
    private long roundAtLastNudge;

    private @Nullable Progress successor;
    private long handOverDeadline;
    private int heir;

    Leader(Raft raft, RaftLog log, RaftHost host) {
        this.raft = raft;
        this.log = log;
        this.host = host;
        logged = log.last();
        self = new Progress(raft.self(), logged, logged, host.now());
        trackMembers();
        firstIndex = append(LogEntry.newBuilder());
        markIfUnproven(self, raft.boot(), raft.isProven());
    }

    /** Whether the state machine holds everything that earlier leaders committed. */
    public boolean isCurrent() {
        return raft.applied() >= firstIndex;
    }

    /** Returns the entry's index. */
    public long propose(ByteString command) {
        return append(LogEntry.newBuilder().setCommand(command));
    }

    /** As {@link #propose}, for an entry that nobody waits for unless {@link #hurry} says so. */
    public long proposeUnhurried(ByteString command) {
        return store(LogEntry.newBuilder().setCommand(command));
    }

    /** Somebody now waits for all that has been proposed. */
    public void hurry() {
        awaited = log.last();
    }

    public boolean mayReconfigure() {
        return isCurrent() && log.configurationIndex() <= raft.applied() && successor == null;
    }

    /** The new configuration adds or removes at most one voter. */
    public void reconfigure(Configuration configuration) {
        if (!mayReconfigure()) {
            throw new IllegalStateException("one configuration change at a time");
        }
        append(LogEntry.newBuilder().setConfiguration(configuration));
        trackMembers();
    }

    /** The id of a confirmation round that has not begun yet. Ids are unique within the term. */
    public long nextRound() {
        awaitedRound = nextUnhurriedRound();
        return awaitedRound;
    }

    /** As {@link #nextRound}, for one that nobody waits for. It is not repeated if it is lost. */
    public long nextUnhurriedRound() {
        roundWanted = true;
        return startedRound + 1;
    }

    /** A quorum was still in this term after this round began. */
    public long confirmedRound() {
        return confirmedRound;
    }

    /** Asks every voter about a round that was already open at the last call. */
    public void nudgeRound() {
        if (confirmedRound < roundAtLastNudge) {
            askToConfirm(voters.size());
        }
        roundAtLastNudge = Math.min(awaitedRound, startedRound);
    }

    /** Whether the replica answers, is proven and is being sent the newest entries. */
    public boolean isHealthy(int node) {
        Progress progress = progress(node);
        return progress != null && isHealthy(progress);
    }

    private boolean isHealthy(Progress progress) {
        return progress == self
                ? raft.isProven()
                : progress.standing == Standing.PROVEN && !progress.probing && !isSilent(progress) && !lags(progress);
    }

    /** Whether a majority is healthy and has room on its disks. */
    public boolean hasRoom() {
        return healthyVoters().filter(node -> !host.isFull(node)).count() >= Quorum.majority(voters.size());
    }

    /** Whether new writes should wait, so that a follower which has long been behind can catch up. */
    public boolean isOutrunningFollower() {
        for (Progress follower : followers) {
            if (follower.backlog.holdsWritersBack()) {
                return true;
            }
        }
        return false;
    }

    /** Names the replicas that still have to be sent committed entries. */
    public void forEachLagging(IntConsumer node) {
        for (Progress follower : followers) {
            if (follower.probing ? follower.match.any < raft.commit() : lags(follower)) {
                node.accept(follower.node);
            }
        }
    }

    /** Keeps the entries that this replica will need after a snapshot of the applied state, and any that it needed. */
    public void snapshotOffered(int node) {
        Progress progress = progress(node);
        if (progress != null && progress.needsAfter < log.oldest()) {
            progress.needsAfter = raft.applied();
        }
    }

    /** The replica is taking a snapshot as of this index, so it has no more use for earlier entries. */
    public void snapshotAccepted(int node, long index) {
        Progress progress = progress(node);
        if (progress != null) {
            progress.needsAfter = index;
        }
    }

    /** Replicas that don't answer will need snapshots. */
    public void keepNothingForSilent() {
        followers.stream().filter(this::isSilent).forEach(follower -> follower.needsAfter = -1);
    }

    /** Makes that voter campaign once it has the whole log, if that is within so long. The caller proposes nothing meanwhile. */
    public void handOver(int node, long patienceMillis) {
        successor = progress(node);
        handOverDeadline = host.now() + patienceMillis;
        hurry();
        sendToAll();
        finishHandOver();
    }

    /** The follower that should succeed this leader, or 0. */
    public int heir() {
        return heir;
    }

    public boolean isHandingOver() {
        return successor != null;
    }

    /** Also tells followers the commit index, which otherwise waits for the next entry. */
    public void heartbeat() {
        sendToAll();
        logEntries();
        for (Progress follower : followers) {
            follower.probing |= isSilent(follower);
            long sent = follower.sent;
            sendEntries(follower);
            if (follower.sent == sent && !needsNoHeartbeat(follower)) {
                sendAppend(follower, List.of());
            }
        }
        startRound();
    }

    /**
     * If the entry is not committed yet, has what was held back sent at the next flush, names the followers that were
     * sent the entry and have not acknowledged it, and returns true.
     */
    public boolean fallBack(long index, IntConsumer late) {
        if (raft.commit() >= index) {
            return false;
        }
        for (Progress follower : followers) {
            if (follower.match.any < index && follower.sent >= index) {
                late.accept(follower.node);
            }
        }
        sendToAll();
        return true;
    }

    void repeatHeartbeat() {
        for (Progress follower : followers) {
            follower.toldCommit = -1;
        }
    }

    boolean isIdle() {
        return successor == null
                && self.voter
                && raft.isProven()
                && confirmedRound >= awaitedRound
                && followers.stream().allMatch(this::needsNoHeartbeat);
    }

    boolean hasFollower(int node) {
        return progress(node) != null;
    }

    /** A follower whose node beats needs one only for news. A large tail to drop is news. */
    private boolean needsNoHeartbeat(Progress follower) {
        return host.isBeating(follower.node)
                && follower.answered
                && follower.match.any == log.last()
                && isHealthy(follower)
                && follower.toldCommit == raft.commit()
                && follower.toldHeir == heir
                && log.offset(settled()) - follower.toldSettled <= MOST_HELD_BYTES;
    }

    /** Returns false if this replica should stop leading. */
    boolean tick() {
        if (successor != null && host.now() > handOverDeadline) {
            successor = null;
        }
        for (Progress follower : followers) {
            follower.catchUp.beat(raft.tuning().heartbeatMillis(), groupsLaggingWith(follower));
            reviewBacklog(follower);
        }
        List<Integer> fit = healthyVoters()
                .filter(node -> node != self.node && host.isFit(node))
                .toList();
        heir = host.chooseHeir(fit);
        heartbeat();
        if (!self.voter && isCurrent() && log.configurationIndex() <= raft.commit()) {
            voters.stream().max(Comparator.comparingLong(p -> p.match.any)).ifPresent(this::sendTakeOver);
            return false;
        }
        List<Standing> heard = new ArrayList<>(voters.size());
        for (Progress voter : voters) {
            if (voter == self || !isSilent(voter)) {
                heard.add(voter == self ? raft.standing() : voter.standing);
            }
        }
        // The replies that say who is proven take a moment to come.
        boolean justElected = !isSilent(self);
        return host.fitToLead() && (justElected || Quorum.reached(voters.size(), heard));
    }

    private void reviewBacklog(Progress follower) {
        boolean behind = lags(follower)
                && follower.match.any >= log.oldest()
                && !isSilent(follower)
                && host.isFit(follower.node);
        long taken = log.offset(follower.match.any);
        follower.backlog.review(behind, taken, log.offset(log.last()) - taken, host.now(), raft.tuning());
    }

    void flush() {
        if (logged < log.last()) {
            chooseRecipients();
            logEntries();
        }
        for (Progress follower : followers) {
            sendEntries(follower);
            if (isOwedHurry(follower)) {
                sendAppend(follower, List.of());
            }
        }
        startRound();
    }

    /** Whether it was sent an entry that nobody waited for then, and somebody does now. */
    private boolean isOwedHurry(Progress follower) {
        return raft.commit() < awaited
                && follower.sent >= awaited
                && Math.max(follower.hurriedThrough, follower.match.any) < awaited
                && !follower.probing;
    }

    private void logEntries() {
        long last = log.last();
        if (logged < last) {
            host.logEntries(logged + 1, log.entries(logged, last));
            logged = last;
            host.afterSync(() -> synced(last));
        }
    }

    private void startRound() {
        if (roundWanted) {
            roundWanted = false;
            self.round.raise(++startedRound, raft.standing());
            askToConfirm(raft.isProven() && self.voter ? Quorum.majority(voters.size()) - 1 : voters.size());
            countConfirmations();
        }
    }

    /**
     * New entries go at once only to as many followers as their commit needs. The heir is one, so that it can win an
     * election. The others get them with the heartbeat, which halves the frames and spares those followers a sync.
     */
    private void chooseRecipients() {
        boolean settled =
                raft.isProven() && self.voter && successor == null && log.configurationIndex() <= raft.commit();
        Progress first = progress(heir);
        if (!settled || first == null || !isPrompt(first)) {
            sendToAll();
            return;
        }
        int lacking = Quorum.majority(voters.size()) - 2;
        boolean held = false;
        for (Progress follower : followers) {
            boolean needed = follower == first || (lacking > 0 && isPrompt(follower));
            lacking -= needed && follower != first ? 1 : 0;
            if (needed || !mayWait(follower)) {
                follower.due = log.last();
            }
            held |= follower.due < log.last();
        }
        if (lacking > 0) {
            sendToAll();
        } else if (held && raft.commit() < awaited) {
            host.heldBack(this, log.last());
        }
    }

    private boolean isPrompt(Progress follower) {
        return follower.voter && isHealthy(follower) && host.isPrompt(follower.node);
    }

    private boolean mayWait(Progress follower) {
        return follower.voter
                && isHealthy(follower)
                && log.bytes(follower.due, log.last())
                        <= Math.min(MOST_HELD_BYTES, raft.tuning().appendBytes());
    }

    private void sendToAll() {
        for (Progress follower : followers) {
            follower.due = log.last();
        }
    }

    /** Whether it has yet to be sent committed entries that were not held back from it. */
    private boolean lags(Progress follower) {
        return follower.sent < Math.min(raft.commit(), follower.overdue);
    }

    /** What this replica has on disk now counts as held by a proven one. */
    void becameProven() {
        self.acknowledged(self.match.any, Standing.PROVEN);
        advanceCommit();
    }

    /** Entries after this one may be held back from some follower until the next heartbeat. */
    long heldAfter() {
        long index = log.last();
        for (Progress follower : followers) {
            index = Math.min(index, follower.overdue);
        }
        return index;
    }

    /** No replica that could still use the log needs the entries up to here. */
    long settled() {
        long settled = raft.commit();
        for (Progress follower : followers) {
            if (follower.needsAfter >= log.oldest()) {
                settled = Math.min(settled, follower.needsAfter);
            }
        }
        return settled;
    }

    void receive(int from, RaftMessage message) {
        Progress follower = progress(from);
        if (follower == null || follower == self) {
            return;
        }
        switch (message.getKind()) {
            case APPENDED -> {
                learnCommit(message);
                appended(follower, message);
            }
            case REFUSED -> refused(follower, message);
            case NEED_SNAPSHOT -> {
                learnCommit(message);
                follower.standing = Standing.of(message);
                needsSnapshot(follower);
            }
            case CONFIRMED -> {
                follower.round.raise(message.getRound(), Standing.of(message));
                countConfirmations();
            }
            default -> throw new IllegalArgumentException("not for a leader: " + message.getKind());
        }
    }

    /**
     * A leader that restarted may know less to be committed than a follower does. It may be unable to commit until a
     * hollow replica takes its snapshot, and that one takes none from before what it, or a split on its node, applied.
     */
    private void learnCommit(RaftMessage message) {
        raft.commitThrough(Math.min(message.getCommit(), log.last()));
    }

    private void appended(Progress follower, RaftMessage message) {
        follower.heardAt = host.now();
        follower.acknowledged(Math.min(message.getIndex(), log.last()), Standing.of(message));
        if (follower.probing && follower.match.any >= log.oldest()) {
            follower.probing = false;
            follower.sent = follower.match.any;
        }
        follower.sent = Math.max(follower.sent, follower.match.any);
        follower.answered = follower.match.any == follower.sent;
        markIfUnproven(follower, message.getBoot(), message.getProven());
        advanceCommit();
    }

    private void refused(Progress follower, RaftMessage message) {
        follower.heardAt = host.now();
        follower.standing = Standing.of(message);
        if (follower.probing && message.getIndex() != follower.sent) {
            return;
        }
        follower.match.lower(message.getCommit());
        if (message.getIndex() <= log.oldest()) {
            needsSnapshot(follower);
        } else {
            follower.probing = true;
            follower.sent = message.getCommit();
            sendAppend(follower, List.of());
        }
    }

    private void needsSnapshot(Progress follower) {
        follower.heardAt = host.now();
        follower.probing = true;
        follower.match.lower(0);
        if (!isSpared(follower)) {
            host.snapshotNeeded(follower.node);
        }
    }

    private void synced(long index) {
        if (raft.leading() == this) {
            self.acknowledged(index, raft.standing());
            advanceCommit();
        }
    }

    private void markIfUnproven(Progress replica, long boot, boolean proven) {
        if (!proven && replica.markedBoot != boot) {
            replica.markedBoot = boot;
            append(LogEntry.newBuilder()
                    .setMarker(Marker.newBuilder().setNode(replica.node).setBoot(boot)));
        }
    }

    private void advanceCommit() {
        long index = Quorum.highest(voters, p -> p.match);
        if (index >= firstIndex) {
            raft.commitThrough(index);
        }
        finishHandOver();
    }

    private void countConfirmations() {
        confirmedRound = Math.max(confirmedRound, Quorum.highest(voters, p -> p.round));
    }

    /** Asks those first who confirmed most recently, and of equals the fit ones. */
    private void askToConfirm(int count) {
        followers.sort((a, b) -> a.round.proven != b.round.proven
                ? Long.compare(b.round.proven, a.round.proven)
                : Boolean.compare(host.isFit(b.node), host.isFit(a.node)));
        RaftMessage confirm = raft.message(Kind.CONFIRM)
                .setRound(startedRound)
                .setUnhurried(confirmedRound >= awaitedRound)
                .build();
        int asked = 0;
        for (Progress follower : followers) {
            if (follower.voter && asked++ < count) {
                host.send(follower.node, confirm);
            }
        }
    }

    /** A replica on a full disk is left behind like a dead one, for as long as the others can do without it. */
    private boolean isSpared(Progress follower) {
        return host.isFull(follower.node) && hasRoom();
    }

    private void sendEntries(Progress follower) {
        boolean lagging = lags(follower);
        follower.overdue = follower.due;
        if (follower.sent >= follower.due || isSpared(follower)) {
            return;
        }
        long window = (long) WINDOW * raft.tuning().appendBytes();
        boolean paced = false;
        if (lagging) {
            window = Math.ceilDiv(window, groupsLaggingWith(follower));
            // Otherwise the commits wait for this replica.
            paced = healthyVoters().count() >= Quorum.majority(voters.size());
        }
        follower.probing |= follower.sent < log.oldest();
        while (!follower.probing
                && !follower.reading
                && follower.sent < follower.due
                && log.bytes(follower.inFlightAfter, follower.sent) < window) {
            long allowed = paced ? follower.catchUp.allowedBytes() : window;
            if (allowed <= 0) {
                return;
            }
            sendBatch(follower, Math.min(raft.tuning().appendBytes(), Math.min(window, allowed)));
        }
    }

    private void sendBatch(Progress follower, long bytes) {
        long previous = follower.sent;
        follower.reading = true;
        log.read(previous, logged, bytes, (entries, _) -> {
            follower.reading = false;
            // If they were on disk, anything may have happened since.
            if (raft.leading() == this && follower.sent == previous && previous >= log.oldest() && !follower.probing) {
                follower.catchUp.sent(log.bytes(previous, previous + entries.size()));
                sendAppend(follower, entries);
            }
        });
    }

    private int groupsLaggingWith(Progress follower) {
        return Math.max(1, host.groupsLaggingOn(follower.node));
    }

    private Stream<Integer> healthyVoters() {
        return voters.stream().map(voter -> voter.node).filter(this::isHealthy);
    }

    private void sendAppend(Progress follower, List<LogEntry> entries) {
        long previous = Math.max(follower.sent, log.oldest());
        RaftMessage.Builder append = raft.message(Kind.APPEND)
                .setIndex(previous)
                .setLogTerm(log.term(previous))
                .setCommit(raft.commit())
                .setSettled(settled())
                .setHeir(heir)
                .setUnhurried(raft.commit() >= awaited && successor == null && isHealthy(follower))
                .addAllEntries(entries);
        follower.sent = previous + entries.size();
        follower.hurriedThrough = append.getUnhurried() ? follower.hurriedThrough : follower.sent;
        follower.heardAt = lastSignOf(follower);
        follower.answered = false;
        follower.toldCommit = append.getCommit();
        follower.toldSettled = log.offset(append.getSettled());
        follower.toldHeir = heir;
        host.send(follower.node, append.build());
    }

    private void finishHandOver() {
        if (successor != null && successor.match.any == log.last() && raft.commit() == log.last()) {
            sendTakeOver(successor);
        }
    }

    private void sendTakeOver(Progress voter) {
        host.send(voter.node, raft.message(Kind.TAKE_OVER).build());
    }

    private long append(LogEntry.Builder entry) {
        awaited = store(entry);
        return awaited;
    }

    private long store(LogEntry.Builder entry) {
        log.append(entry.setTerm(raft.term()).build());
        for (Progress follower : followers) {
            follower.catchUp.proposed(log.bytes(log.last() - 1, log.last()));
        }
        return log.last();
    }

    private void trackMembers() {
        Configuration configuration = log.configuration();
        List<Integer> members = new ArrayList<>(configuration.getVotersList());
        members.addAll(configuration.getLearnersList());
        followers.removeIf(follower -> !members.contains(follower.node));
        self.voter = false;
        voters = new ArrayList<>();
        for (int node : members) {
            Progress progress = progress(node);
            if (progress == null) {
                progress = new Progress(node, logged, log.oldest(), host.now());
                followers.add(progress);
            }
            progress.voter = configuration.getVotersList().contains(node);
            if (progress.voter) {
                voters.add(progress);
            }
        }
    }

    private boolean isSilent(Progress follower) {
        return host.now() - lastSignOf(follower) > 2 * raft.tuning().electionMillis();
    }

    private long lastSignOf(Progress follower) {
        return follower.answered ? raft.lastSignOf(follower.node, follower.heardAt) : follower.heardAt;
    }

    private @Nullable Progress progress(int node) {
        for (Progress follower : followers) {
            if (follower.node == node) {
                return follower;
            }
        }
        return node == self.node ? self : null;
    }
}
