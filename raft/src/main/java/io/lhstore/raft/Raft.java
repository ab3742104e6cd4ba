package io.lhstore.raft;

import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import io.lhstore.protocol.wire.RaftState;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one group. After any call, and after any action that it gave to {@link Host#afterSync}, the owner
 * applies {@link #nextCommitted} entries, and calls {@link #flush} soon.
 *
 * <p>A replica is <em>hollow</em> while it has no state machine: before its first snapshot, during an install, and
 * after its removal. It then votes by its log like any other, but takes no entries and never campaigns.
 */
public final class Raft {
    private final int group;
    private final int self;
    private final Host host;
    private final Tuning tuning;
    private final RandomGenerator random;
    private final RaftLog log;

    private long term;
    private int vote;
    private long commit;
    private long applied;
    private long settled;
    private boolean hollow;

    private long boot;
    private boolean proven;

    private int leaderId;
    private long leaderHeardAt;
    private long campaignAt;
    private @Nullable Candidate candidate;
    private @Nullable Leader leading;

    /** Starts as an unproven follower. The default state is that of a replica that has seen nothing. */
    public Raft(
            int group, int self, RaftState state, boolean hollow, Host host, Tuning tuning, RandomGenerator random) {
        this.group = group;
        this.self = self;
        this.hollow = hollow;
        this.host = host;
        this.tuning = tuning;
        this.random = random;
        term = state.getTerm();
        vote = state.getVote();
        log = new RaftLog(state.getBase());
        state.getEntriesList().forEach(log::append);
        commit = log.base();
        applied = commit;
        boot = random.nextLong();
        postponeCampaign();
    }

    public long term() {
        return term;
    }

    /** This term's leader, or 0. */
    public int leaderId() {
        return leaderId;
    }

    public @Nullable Leader leading() {
        return leading;
    }

    public boolean isProven() {
        return proven;
    }

    public long applied() {
        return applied;
    }

    public long lastIndex() {
        return log.last();
    }

    /** The newest in the log, committed or not. */
    public Configuration configuration() {
        return log.configuration();
    }

    public long configurationIndex() {
        return log.configurationIndex();
    }

    public LogPoint appliedPoint() {
        return log.point(applied);
    }

    /** What a checkpoint stores beside the state machine. */
    public RaftState state() {
        flush();
        return RaftState.newBuilder()
                .setTerm(term)
                .setVote(vote)
                .setBase(appliedPoint())
                .addAllEntries(log.entries(applied, log.last()))
                .build();
    }

    /** The memory held by applied entries that a lagging replica may need. */
    public long tailBytes() {
        return log.bytes(log.base(), applied);
    }

    public void dropTail() {
        log.dropThrough(applied);
    }

    /** Declares that this replica has forgotten nothing: an operator says so, or it was born in this boot. */
    public void trust() {
        proven = true;
        if (leading != null) {
            leading.becameProven();
        }
    }

    public void replayVote(long votedTerm, int votedFor) {
        term = votedTerm;
        vote = votedFor;
    }

    public void replayEntries(long first, List<LogEntry> entries) {
        log.replaceFrom(first, entries);
    }

    /** The caller knows that the log is committed up to here. */
    public void commitThrough(long index) {
        commit = Math.max(commit, index);
    }

    /** Whether the log has reached this committed point. If so, it now counts as committed here too. */
    public boolean learnCommitted(long index, long entryTerm) {
        if (log.has(index, entryTerm)) {
            commitThrough(index);
        }
        return index <= commit;
    }

    /** The next entry for the state machine, which now counts as applied. */
    public @Nullable LogEntry nextCommitted() {
        if (applied == commit || hollow) {
            return null;
        }
        LogEntry entry = log.entry(++applied);
        if (entry.hasMarker()
                && entry.getMarker().getNode() == self
                && entry.getMarker().getBoot() == boot) {
            host.afterSync(this::trust);
        }
        return entry;
    }

    /** The owner has dropped the state machine. */
    public void hollow() {
        // The leader that sends a snapshot must hear at once when it is in, while it still has the entries after it.
        int sender = leading == null ? leaderId : 0;
        becomeFollower();
        leaderId = sender;
        hollow = true;
        dropTail();
    }

    /** The owner has a state machine as of this committed point, which is not before the applied index. */
    public void restore(LogPoint point) {
        if (log.has(point.getIndex(), point.getTerm()) && point.getIndex() > 0) {
            log.dropThrough(point.getIndex());
        } else {
            log.reset(point);
        }
        applied = point.getIndex();
        commitThrough(applied);
        hollow = false;
        // The snapshot may have skipped this boot's marker, and a leader appends only one for each boot.
        boot = random.nextLong();
        postponeCampaign();
        if (leaderId != 0) {
            acknowledge(leaderId, applied, 0);
        }
    }

    /** Takes a message from outside Raft as word from a leader. Returns false if that leader is out of date. */
    public boolean hearLeader(int from, long leaderTerm) {
        if (leaderTerm < term) {
            return false;
        }
        adopt(leaderTerm);
        if (leading != null) {
            throw new IllegalStateException("two leaders in term " + term + " of group " + group);
        }
        candidate = null;
        leaderId = from;
        leaderHeardAt = host.now();
        postponeCampaign();
        return true;
    }

    /** Call every heartbeat period. */
    public void tick() {
        if (leading != null && !leading.tick()) {
            becomeFollower();
        } else if (leading == null && host.now() >= campaignAt) {
            leaderId = 0;
            campaign(true);
        }
        log.dropThrough(Math.min(applied, leading != null ? leading.settled() : settled));
    }

    /** Logs and sends what was proposed since the last call. */
    public void flush() {
        if (leading != null) {
            leading.flush();
        }
    }

    /** Starts a pre-vote at the next tick, ahead of the other replicas. */
    public void campaignSoon() {
        campaignAt = host.now();
    }

    /** Campaigns at once, without a pre-vote: for a group that is known to have no leader. */
    public void takeOver() {
        campaign(false);
    }

    public void receive(int from, RaftMessage message) {
        Kind kind = message.getKind();
        if (kind == Kind.PRE_VOTE) {
            answerPreVote(from, message);
            return;
        }
        if (kind == Kind.PRE_VOTED) {
            countVote(from, message, true);
            return;
        }
        if (message.getTerm() < term) {
            if (kind == Kind.APPEND || kind == Kind.CONFIRM) {
                host.send(from, message(Kind.NEWER_TERM).build());
            }
            return;
        }
        adopt(message.getTerm());
        switch (kind) {
            case APPEND -> append(from, message);
            case CONFIRM ->
                host.send(
                        from,
                        message(Kind.CONFIRMED)
                                .setRound(message.getRound())
                                .setProven(proven)
                                .build());
            case VOTE -> answerVote(from, message);
            case VOTED -> countVote(from, message, false);
            case TAKE_OVER -> takeOver();
            case APPENDED, REFUSED, NEED_SNAPSHOT, CONFIRMED -> {
                if (leading != null) {
                    leading.receive(from, message);
                }
            }
            case NEWER_TERM, PRE_VOTE, PRE_VOTED, UNRECOGNIZED -> {}
        }
    }

    private void append(int from, RaftMessage message) {
        hearLeader(from, message.getTerm());
        long previous = message.getIndex();
        if (hollow) {
            sendAfterSync(from, message(Kind.NEED_SNAPSHOT).setCommit(commit).setProven(proven));
            return;
        }
        if (previous > commit && !log.has(previous, message.getLogTerm())) {
            long agreed = previous > log.last() ? log.last() : commit;
            sendAfterSync(
                    from,
                    message(Kind.REFUSED).setIndex(previous).setCommit(agreed).setProven(proven));
            return;
        }
        List<LogEntry> entries = message.getEntriesList();
        int known = (int) Math.clamp(commit - previous, 0, entries.size());
        while (known < entries.size()
                && log.has(previous + known + 1, entries.get(known).getTerm())) {
            known++;
        }
        if (known < entries.size()) {
            List<LogEntry> fresh = entries.subList(known, entries.size());
            log.replaceFrom(previous + known + 1, fresh);
            host.logEntries(previous + known + 1, fresh);
        }
        // Only what this append has matched may count as committed: the rest of the log could be from any term.
        long matched = Math.max(commit, previous + entries.size());
        commitThrough(Math.min(matched, message.getCommit()));
        settled = message.getSettled();
        acknowledge(from, matched, commit > message.getCommit() ? commit : 0);
    }

    private void acknowledge(int leader, long index, long newerCommit) {
        sendAfterSync(
                leader,
                message(Kind.APPENDED)
                        .setIndex(index)
                        .setCommit(newerCommit)
                        .setBoot(proven ? 0 : boot)
                        .setProven(proven));
    }

    private void answerPreVote(int from, RaftMessage message) {
        boolean hasLeader =
                leading != null || (leaderId != 0 && host.now() - leaderHeardAt < tuning.electionMillis() / 2);
        if (hasLeader) {
            return;
        }
        if (message.getTerm() <= term) {
            host.send(from, message(Kind.NEWER_TERM).build());
        } else if (isAsCurrent(message)) {
            host.send(from, grant(Kind.PRE_VOTED, message).build());
        }
    }

    /** Never twice in a term, even for the same candidate: it may have come back from an old disk. */
    private void answerVote(int from, RaftMessage message) {
        if (vote == 0 && isAsCurrent(message)) {
            vote = from;
            host.logVote(term, vote);
            postponeCampaign();
            sendAfterSync(from, grant(Kind.VOTED, message));
        }
    }

    private RaftMessage.Builder grant(Kind kind, RaftMessage request) {
        return message(kind)
                .setTerm(request.getTerm())
                .setBoot(request.getBoot())
                .setProven(proven);
    }

    private boolean isAsCurrent(RaftMessage request) {
        long lastTerm = log.term(log.last());
        return request.getLogTerm() > lastTerm
                || (request.getLogTerm() == lastTerm && request.getIndex() >= log.last());
    }

    private void campaign(boolean preVote) {
        if (hollow || !host.fitToLead()) {
            return;
        }
        if (!preVote) {
            becomeFollower();
            term++;
            vote = self;
            host.logVote(term, vote);
        }
        Candidate campaign = new Candidate(preVote, preVote ? term + 1 : term, log.configuration());
        candidate = campaign;
        RaftMessage request = message(preVote ? Kind.PRE_VOTE : Kind.VOTE)
                .setTerm(campaign.term)
                .setIndex(log.last())
                .setLogTerm(log.term(log.last()))
                .setBoot(boot)
                .build();
        RaftMessage ownVote = grant(Kind.VOTED, request).build();
        postponeCampaign();
        host.afterSync(() -> {
            if (candidate == campaign) {
                // A pre-vote disturbs nobody and needs no disk, so it is repeated sooner.
                long wait = preVote ? tuning.heartbeatMillis() : tuning.electionMillis() / 3;
                campaignAt = host.now() + wait + random.nextLong(2 * wait + 1);
                for (int voter : log.configuration().getVotersList()) {
                    if (voter != self) {
                        host.send(voter, request);
                    }
                }
                countVote(self, ownVote, preVote);
            }
        });
    }

    private void countVote(int from, RaftMessage message, boolean preVote) {
        if (candidate == null
                || candidate.preVote != preVote
                || candidate.term != message.getTerm()
                || message.getBoot() != boot
                || !candidate.wonWith(from, message.getProven())) {
            return;
        }
        candidate = null;
        if (preVote) {
            campaign(false);
        } else {
            leaderId = self;
            leading = new Leader(this, log, host);
        }
    }

    private void adopt(long newerTerm) {
        if (newerTerm > term) {
            becomeFollower();
            term = newerTerm;
            vote = 0;
            host.logVote(term, vote);
        }
    }

    private void becomeFollower() {
        if (leading != null) {
            // The durable log must not fall behind the one in memory, which later votes and appends go by.
            leading.flush();
            leading = null;
            postponeCampaign();
        }
        candidate = null;
        leaderId = 0;
    }

    private void postponeCampaign() {
        campaignAt = host.now() + tuning.electionMillis() + random.nextLong(tuning.electionMillis() / 2 + 1);
    }

    private void sendAfterSync(int node, RaftMessage.Builder builder) {
        RaftMessage message = builder.build();
        host.afterSync(() -> host.send(node, message));
    }

    RaftMessage.Builder message(Kind kind) {
        return RaftMessage.newBuilder().setGroup(group).setKind(kind).setTerm(term);
    }

    int self() {
        return self;
    }

    long boot() {
        return boot;
    }

    long commit() {
        return commit;
    }

    Tuning tuning() {
        return tuning;
    }
}
