package io.lhstore.raft;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.Claim;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Lets a proven one of a benched pair go on with another partner. It has every commit, so it needs no election. But were it to
 * forget that, its old partner and it would make a quorum again. So it leads only in a term that the control group has
 * recorded, as a <em>grant</em>, and of which every later start is told.
 *
 * <p>First the new pair enters the term, so that one old disk can't erase it even if the control group is lost too. Then this
 * replica claims it, and its first entry names that pair. The model in journal/release-model checks each condition.
 */
@NullMarked
final class Release {
    /** In election times: a leader that was not released keeps its next term for so long, in which a copy may get through. */
    private static final int LEADERS_REST = 40;

    /** One try, which lasts for as long as this replica stays in that term and hears no leader. */
    private static final class Attempt {
        final long term;
        final long lastIndex;
        final Configuration next;
        final Set<Integer> awaited;
        boolean isClaiming;

        Attempt(long term, long lastIndex, Configuration next) {
            this.term = term;
            this.lastIndex = lastIndex;
            this.next = next;
            awaited = new TreeSet<>(next.getBench().getPairList());
        }
    }

    private final Raft raft;
    private final RaftLog log;
    private final RaftHost host;
    private @Nullable Attempt attempt;

    /** The last term of a log that the control group has refused. */
    private long refusedTerm = -1;

    private long leaderRestsUntil = Long.MIN_VALUE;

    Release(Raft raft, RaftLog log, RaftHost host) {
        this.raft = raft;
        this.log = log;
        this.host = host;
    }

    /** Call every heartbeat period. */
    void tick() {
        Leader leader = raft.leading();
        if (leader != null) {
            if (host.now() >= leaderRestsUntil && holdsEveryCommit() && begin(leader::holdsUp, leader::couldStandIn)) {
                leaderRestsUntil = host.now() + LEADERS_REST * raft.tuning().electionMillis();
            }
        } else if (raft.leaderId() == 0 && holdsEveryCommit() && host.fitToLead()) {
            Attempt running = running();
            if (running == null
                    || running.next.getBench().getPairList().stream().anyMatch(this::isMissing)) {
                begin(this::isMissing, this::isPresent);
            } else {
                pursue(running);
            }
        }
    }

    /** Only a vote of its own in every pair since the last commit shows that: the others may drop one that shares a vote. */
    private boolean holdsEveryCommit() {
        Bench bench = log.configuration().getBench();
        return (bench.getRegistrar() != 0 || Plants.isOn("release-by-any-registrar"))
                && (raft.isProven() || Plants.isOn("release-of-unproven"))
                && !raft.isHollow()
                && (bench.getPhase() == Bench.Phase.BENCHED || Plants.isOn("release-while-leaving"))
                && (bench.getRegistrar() == host.registrar() || Plants.isOn("release-by-any-registrar"))
                && raft.lastTerm() != refusedTerm
                && wasNeededSinceLastCommit();
    }

    boolean wasNeededSinceLastCommit() {
        return sinceLastCommit().stream().allMatch(this::needsThisVoteAlone);
    }

    private List<Configuration> sinceLastCommit() {
        return log.configurationsFrom(Plants.isOn("release-of-uncommitted-pair") ? log.last() : raft.commit());
    }

    private boolean needsThisVoteAlone(Configuration group) {
        return group.getBench().getPairList().contains(raft.self())
                && (Votes.sharersOf(raft.self(), group).size() == 1 || Plants.isOn("release-of-sharer"));
    }

    private boolean isMissing(int node) {
        return !isPresent(node)
                && (host.takesNoEntries(node)
                        || host.hasEnded(node)
                        || host.beatHeardAt(node) < host.now() - raft.tuning().electionMillis());
    }

    private boolean isPresent(int node) {
        return node == raft.self() || (host.isBeating(node) && !host.takesNoEntries(node));
    }

    /** Returns false unless some of the pair should go, and there are enough who could come. */
    private boolean begin(Predicate<Integer> shouldGo, Predicate<Integer> couldCome) {
        Configuration now = log.configuration();
        List<Integer> old = now.getBench().getPairList();
        int majority = Quorum.majority(Votes.of(now).size());
        List<List<Integer>> votes = Votes.of(now).stream()
                .filter(vote -> vote.stream()
                        .allMatch(node -> old.contains(node) ? !shouldGo.test(node) : couldCome.test(node)))
                .sorted(Comparator.comparing(vote -> !old.containsAll(vote)))
                .limit(majority)
                .toList();
        List<Integer> pair = votes.stream().flatMap(List::stream).toList();
        if (votes.size() < majority || old.containsAll(pair)) {
            return false;
        }
        Bench.Builder bench = now.getBench().toBuilder()
                .setPhase(Bench.Phase.BENCHED)
                .clearPair()
                .addAllPair(pair);
        raft.enterTerm(raft.term() + 1, raft.self());
        Attempt begun = new Attempt(
                raft.term(), log.last(), now.toBuilder().setBench(bench).build());
        attempt = begun;
        host.afterSync(() -> {
            begun.awaited.remove(raft.self());
            if (running() == begun) {
                pursue(begun);
            }
        });
        return true;
    }

    private @Nullable Attempt running() {
        if (attempt != null
                && (attempt.term != raft.term() || attempt.lastIndex != log.last() || raft.leaderId() != 0)) {
            attempt = null;
        }
        return attempt;
    }

    private void pursue(Attempt running) {
        if (running.awaited.contains(raft.self()) || running.isClaiming) {
            return;
        }
        if (!running.awaited.isEmpty() && !Plants.isOn("release-without-recruits")) {
            RaftMessage request =
                    raft.message(Kind.RECRUIT).setIndex(log.last()).build();
            running.awaited.forEach(node -> host.send(node, request));
            return;
        }
        Set<Integer> holders = new HashSet<>(running.next.getBench().getPairList());
        if (!Plants.isOn("grant-forgets-old-pair")) {
            sinceLastCommit().forEach(group -> holders.addAll(group.getBench().getPairList()));
        }
        running.isClaiming = true;
        host.claim(claim(holders, List.of()), verdict -> hear(running, verdict));
    }

    /** For this replica's term. */
    Claim claim(Collection<Integer> holders, List<Integer> backers) {
        return Claim.newBuilder()
                .setGrant(Grant.newBuilder()
                        .setGroup(raft.group())
                        .setGeneration(Generations.of(log.last()))
                        .setTerm(raft.term())
                        .addAllHolders(new TreeSet<>(holders))
                        .setNode(raft.self()))
                .setLogTerm(raft.lastTerm())
                .setRegistrar(log.configuration().getBench().getRegistrar())
                .addAllBackers(backers)
                .build();
    }

    private void hear(Attempt asked, RaftHost.Verdict verdict) {
        asked.isClaiming = false;
        if (running() != asked || verdict == RaftHost.Verdict.UNKNOWN) {
            return;
        }
        attempt = null;
        if (verdict == RaftHost.Verdict.REFUSED) {
            refusedTerm = raft.lastTerm();
        } else if (holdsEveryCommit()) {
            leaderRestsUntil = Long.MIN_VALUE;
            lead(asked);
        }
    }

    /** The entry is synced before anybody else gets it, so a disk that is current shows whether the grant was used. */
    private void lead(Attempt granted) {
        LogEntry first = LogEntry.newBuilder()
                .setTerm(granted.term)
                .setConfiguration(granted.next)
                .build();
        log.append(first);
        host.logEntries(log.last(), List.of(first));
        Runnable lead = () -> {
            if (raft.term() == granted.term && !raft.isHollow()) {
                raft.becomeLeader();
            }
        };
        if (Plants.isOn("release-is-sent-unsynced")) {
            lead.run();
        } else {
            host.afterSync(lead);
        }
    }

    void countRecruit(int node) {
        Attempt running = running();
        if (running != null && running.awaited.remove(node) && running.awaited.isEmpty()) {
            pursue(running);
        }
    }
}
