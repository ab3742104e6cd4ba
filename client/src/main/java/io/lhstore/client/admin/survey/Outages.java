package io.lhstore.client.admin.survey;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Grants;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says why groups do not serve, and gathers the nodes about which they wait for an operator's word. */
public final class Outages {
    private static final String IF_GONE = " If that can never be, see `lhstore recover`.";
    private static final String THEN_VOUCH = " A start alone will not end the wait: you must also vouch for"
            + " the restarted disk, with the command that `lhstore status` gives after the start.";

    /** Within this time of a start, a wait for its proof is no reason to trust a disk. */
    private static final long USUAL_PROOF_MILLIS = 10_000;

    private final Survey survey;
    private final Layout layout;
    private final Voters replicas;
    private final Set<Integer> late;
    private final Collection<Integer> lost;
    private final NavigableSet<Integer> restarted = new TreeSet<>();
    private final NavigableSet<Integer> needed = new TreeSet<>();
    private boolean majorityLost;
    private boolean refillWaits;

    /** @param lost the loops that the operator is about to give up */
    public Outages(Survey survey, Voters replicas, Set<Integer> late, Collection<Integer> lost) {
        this.lost = lost;
        this.survey = survey;
        this.layout = survey.layout();
        this.replicas = replicas;
        this.late = late;
    }

    /** The loops whose disks the groups so far wait to have trusted. */
    public NavigableSet<Integer> restarted() {
        return restarted;
    }

    /** The loops that are down, and that a bench needs though a majority is up. */
    public NavigableSet<Integer> needed() {
        return needed;
    }

    /** Whether an empty disk may not be filled without an operator. */
    public boolean holdUpRefills() {
        return majorityLost || refillWaits;
    }

    /**
     * Why a group that has a leader can't commit, if so. A leader stays for as long as a quorum answers, even with refusals.
     *
     * @param led the leader's replica
     */
    public Optional<String> whyNoCommit(NodeInfo.Replica led, List<Integer> down, List<Integer> unproven) {
        int group = led.getGroup();
        Configuration configuration = led.getConfiguration();
        List<Integer> voters = configuration.getVotersList();
        Predicate<Integer> counts = id -> !down.contains(id) && !unproven.contains(id) && !replicas.takesNoEntries(id);
        if (configuration.getBench().getPairList().stream().anyMatch(replicas::takesNoEntries)
                || (voters.stream().anyMatch(replicas::takesNoEntries) && !Votes.areMajority(configuration, counts))) {
            return Optional.of(whyNoLeader(group, configuration, down, unproven));
        }
        // One that has all that is committed, and is still unproven, has a marker that is not.
        List<Integer> current = unproven.stream()
                .filter(id -> !replicas.isEmptied(group, id) && !replicas.isBehind(group, id, voters))
                .toList();
        return led.getApplied() < led.getLastIndex() ? awaitProof(group, configuration, current) : Optional.empty();
    }

    public String whyNoLeader(int group, Configuration configuration, List<Integer> silent, List<Integer> unproven) {
        List<Integer> voters = configuration.getVotersList();
        List<Integer> down = voters.stream()
                .filter(id -> silent.contains(id) || replicas.hangs(id))
                .toList();
        int majority = Votes.of(configuration).size() / 2 + 1;
        ToIntFunction<List<Integer>> upWithout =
                others -> Votes.count(configuration, id -> !down.contains(id) && !others.contains(id));
        List<Integer> emptied =
                voters.stream().filter(id -> replicas.isEmptied(group, id)).toList();
        if (!Votes.areMajority(configuration, id -> !emptied.contains(id))) {
            majorityLost = true;
            return "a majority is lost, since " + replicas.nodes(emptied)
                    + " came back empty. It waits rather than serve"
                    + " without commits that only they held. Keep the other disks. If the old disks still exist, put"
                    + " them back, one node at a time. Otherwise see `lhstore recover`.";
        }
        if (down.stream().anyMatch(late::contains)) {
            return "no node that answered is the leader. It may be one that did not answer in time.";
        }
        List<Integer> blank = voters.stream()
                .filter(id -> replicas.isBlank(group, id) || emptied.contains(id))
                .toList();
        List<Integer> trustable =
                unproven.stream().filter(id -> !blank.contains(id)).toList();
        // A node whose disk hangs still says what it has, so it is known already whether its answer would do.
        if (!down.isEmpty()
                && down.stream().allMatch(replicas::hangs)
                && configuration.getBench().getPairCount() == 0
                && !emptied.isEmpty()
                && !trustable.isEmpty()
                && !mayElect(group, configuration, down)) {
            List<Integer> wanted =
                    down.stream().filter(id -> !emptied.contains(id)).toList();
            return awaitTrustBeside(emptied, trustable) + (wanted.isEmpty() ? "" : " " + bringBack(wanted) + " too.");
        }
        if (upWithout.applyAsInt(List.of()) < majority) {
            return "unavailable, with a majority of the replicas down. " + bringBack(down) + "." + IF_GONE;
        }
        List<Integer> doubted = unproven.stream()
                .filter(id -> !blank.contains(id) && !down.contains(id))
                .toList();
        List<Integer> absent = configuration.getBench().getPairList().stream()
                .filter(id -> down.contains(id) && !isRemoved(id))
                .sorted()
                .toList();
        if (!absent.isEmpty() && upWithout.applyAsInt(blank) >= majority) {
            absent.stream().filter(silent::contains).forEach(needed::add);
            if (!lost.containsAll(absent) && !mayBeReleased(group, configuration, down, unproven)) {
                return awaitPair(absent);
            }
        }
        if (!absent.isEmpty() && !lost.containsAll(absent) && mayBeReleased(group, configuration, down, unproven)) {
            return replicas.leaderOf(Groups.CONTROL) != 0
                    ? awaitElection(group, voters)
                    : "waiting for the control group, which must let it go on without " + replicas.nodes(absent) + ".";
        }
        Optional<String> unusedGrant = replicas.grantAbove(group, voters)
                .filter(grant -> absent.isEmpty() || (lost.containsAll(absent) && doubted.contains(grant.getNode())))
                .filter(any -> hasRegistrar(configuration))
                .flatMap(grant -> awaitHolders(grant, down, emptied, doubted));
        if (unusedGrant.isPresent()) {
            refillWaits |= !emptied.isEmpty();
            return unusedGrant.get();
        }
        if (layout.areTooFew(group, voters.size())
                && !doubted.isEmpty()
                && down.isEmpty()
                && replicas.leaderOf(Groups.CONTROL) == 0) {
            refillWaits = true;
            if (group != Groups.CONTROL && controlMayElect()) {
                return "waiting for the control group to elect a leader.";
            }
            return "waiting under the restart rule: " + replicas.nodes(doubted)
                    + " restarted before the replicas that a"
                    + " recovery gave up were replaced, so the group may since have grown to nodes that an old"
                    + " disk would not know. Start any other nodes; or, only" + trust(doubted);
        }
        List<Integer> survivors = loneSurvivors(group, configuration, emptied, down);
        List<Integer> pair = configuration.getBench().getPairList();
        boolean pairHasDisks = configuration.getBench().getPhase() == Bench.Phase.BENCHED
                && Collections.disjoint(pair, down)
                && pair.stream().filter(emptied::contains).allMatch(id -> countsEmptied(id, configuration));
        if (!survivors.isEmpty() && (pairHasDisks || upWithout.applyAsInt(blank) >= majority)) {
            refillWaits = true;
            return "waiting under the restart rule: " + replicas.nodes(emptied)
                    + " came back empty while another replica was benched, so only " + replicas.nodes(survivors)
                    + " has the last commits. If a second process has run in its place, on a copy of its disk, stop the"
                    + " first, start that one, and see `lhstore recover`. Only if none has, and"
                    + trust(Stream.concat(survivors.stream(), doubted.stream())
                            .distinct()
                            .sorted()
                            .toList());
        }
        boolean mayElect = mayElect(group, configuration, List.of());
        if (mayElect && !doubted.isEmpty() && awaitsVetting(group, configuration, down, unproven)) {
            return "waiting for the control group, which must check that no old copy is among the restarted disks of "
                    + replicas.nodes(doubted) + ".";
        }
        boolean trustHelps = down.isEmpty() ? !doubted.isEmpty() : pairHasDisks && !Collections.disjoint(pair, doubted);
        if (!mayElect && !emptied.isEmpty() && trustHelps) {
            return awaitTrustBeside(emptied, doubted);
        }
        if (mayElect || down.isEmpty() || (blank.isEmpty() && doubted.isEmpty())) {
            return awaitProof(group, configuration, doubted).orElseGet(() -> awaitElection(group, voters));
        }
        boolean startSuffices = emptied.isEmpty() || mayElect(group, configuration, down);
        if (upWithout.applyAsInt(blank) < majority || doubted.isEmpty()) {
            refillWaits |= !emptied.isEmpty();
            return "waiting under the restart rule: " + replicas.nodes(blank)
                    + " came back empty or needs a snapshot, so "
                    + replicas.nodes(down) + " may have the only copy of some commits. " + bringBack(down)
                    + ", and keep that disk." + IF_GONE + (startSuffices ? "" : THEN_VOUCH);
        }
        boolean givenUp = down.stream().allMatch(id -> layout.member(id) == null || isRemoved(id));
        return "waiting under the restart rule: " + replicas.nodes(doubted) + " restarted without "
                + replicas.nodes(down)
                + ", and a restarted disk could be an old copy. "
                + (givenUp ? "Only" : bringBack(down) + "; or, only")
                + trust(doubted)
                + (givenUp || startSuffices ? "" : THEN_VOUCH);
    }

    private String awaitTrustBeside(List<Integer> emptied, List<Integer> doubted) {
        refillWaits = true;
        return "waiting under the restart rule: " + replicas.nodes(emptied) + " came back empty while "
                + replicas.nodes(doubted) + " restarted, and a restarted disk could be an old copy that lacks"
                + " commits too. If one is, stop its node and see `lhstore recover`. Only" + trust(doubted);
    }

    /** Whether the bench names the present control group. */
    private boolean hasRegistrar(Configuration configuration) {
        return configuration.getBench().getRegistrar() == Grants.registrar(layout.version());
    }

    private boolean isReleasable(Configuration configuration) {
        return hasRegistrar(configuration) && configuration.getBench().getPhase() == Bench.Phase.BENCHED;
    }

    private boolean mayBeReleased(int group, Configuration configuration, List<Integer> down, List<Integer> unproven) {
        return isReleasable(configuration)
                && configuration.getBench().getPairList().stream()
                        .filter(id -> !down.contains(id) && !unproven.contains(id))
                        .filter(id -> replicas.isSureOfBench(group, id)
                                && Votes.sharersOf(id, configuration).size() == 1)
                        .anyMatch(id -> replicas.grantAbove(group, List.of(id))
                                .filter(grant -> grant.getNode() != id)
                                .isEmpty());
    }

    /** No replica that answers has what may have been committed under the grant. All its holders can rule that out. */
    private Optional<String> awaitHolders(
            Grant grant, List<Integer> down, List<Integer> emptied, List<Integer> doubted) {
        List<Integer> absent =
                grant.getHoldersList().stream().filter(down::contains).toList();
        List<Integer> blank =
                grant.getHoldersList().stream().filter(emptied::contains).toList();
        if (absent.isEmpty() && blank.isEmpty()) {
            return Optional.empty();
        }
        String cause = "waiting under the restart rule: " + replicas.nodes(List.of(grant.getNode()))
                + " was allowed to go on with another partner, and "
                + (blank.isEmpty() ? "has restarted. " : replicas.nodes(blank) + " came back empty while it did. ");
        if (doubted.contains(grant.getNode())) {
            return Optional.of(cause + (absent.isEmpty() ? "Only" : bringBack(absent) + "; or, only") + trust(doubted));
        }
        if (absent.isEmpty() && blank.size() == 1) {
            return Optional.of(cause + "Only if no second process has run in another's place, and"
                    + trust(grant.getHoldersList().stream()
                            .filter(id -> !blank.contains(id))
                            .toList()));
        }
        return Optional.of(cause
                + (absent.isEmpty()
                        ? "Stop " + replicas.nodes(blank) + ", and look at `lhstore status` again."
                        : bringBack(absent) + ", and keep that disk." + IF_GONE));
    }

    private String awaitElection(int group, List<Integer> voters) {
        List<Integer> copying =
                voters.stream().filter(id -> replicas.isCopying(group, id)).toList();
        return (copying.isEmpty() ? "electing a leader" : "waiting for a snapshot to reach " + replicas.nodes(copying))
                + ". If this lasts, check the disks and the network between the nodes.";
    }

    /**
     * Enough voters are up to prove the restarted ones, but that has not happened in the usual time. A lagging voter or a
     * cut link may hold it up for any length of time, and trust would end the wait.
     */
    private Optional<String> awaitProof(int group, Configuration configuration, List<Integer> doubted) {
        if (configuration.getBench().getPhase() == Bench.Phase.BENCHED
                || doubted.isEmpty()
                || doubted.stream().map(survey::info).anyMatch(info -> info == null || isNew(info))) {
            return Optional.empty();
        }
        List<Integer> voters = configuration.getVotersList();
        List<Integer> behind = voters.stream()
                .filter(id -> survey.info(id) != null && replicas.isBehind(group, id, voters))
                .toList();
        return Optional.of("waiting under the restart rule: " + replicas.nodes(doubted)
                + " restarted, and a restarted disk could be an old copy, so "
                + (behind.isEmpty() ? "all replicas must answer" : replicas.nodes(behind) + " must catch up")
                + " first. Check the disks and the network between the nodes; or, only" + trust(doubted));
    }

    private static boolean isNew(NodeInfo info) {
        return info.getCondition().getUpMillis() < USUAL_PROOF_MILLIS;
    }

    private String bringBack(List<Integer> down) {
        List<Integer> hung = down.stream().filter(replicas::hangs).toList();
        List<Integer> silent = down.stream().filter(id -> !hung.contains(id)).toList();
        if (hung.isEmpty()) {
            return "Start " + replicas.nodes(silent);
        }
        return (silent.isEmpty() ? "Get" : "Start " + replicas.nodes(silent) + ", and get") + " the disk of "
                + replicas.nodes(hung) + " to answer";
    }

    /**
     * The one vote of a bench's pair that an empty or old disk has left. Only that disk would have known of a twin. The
     * control group can speak for it, but only to a candidate of the pair, which one that needs a snapshot can't be.
     */
    private List<Integer> loneSurvivors(
            int group, Configuration configuration, List<Integer> emptied, List<Integer> down) {
        List<Integer> pair = configuration.getBench().getPairList();
        List<Integer> left = pair.stream()
                .filter(id -> !emptied.contains(id) && !down.contains(id))
                .toList();
        return layout.featureLevel() >= FeatureLevel.TWIN_WORDS
                        && (!isReleasable(configuration) || left.stream().allMatch(id -> replicas.isCopying(group, id)))
                        && !Collections.disjoint(pair, emptied)
                        && Votes.count(configuration, left::contains) < 2
                ? left
                : List.of();
    }

    private boolean awaitsVetting(int group, Configuration configuration, List<Integer> down, List<Integer> unproven) {
        Predicate<Integer> proven =
                id -> !down.contains(id) && !unproven.contains(id) && !replicas.isEmptied(group, id);
        List<Integer> pair = configuration.getBench().getPairList();
        return group != Groups.CONTROL
                && replicas.leaderOf(Groups.CONTROL) == 0
                && !controlMayElect()
                && ((configuration.getBench().getRegistrar() != 0
                                && !pair.stream().allMatch(proven))
                        || !(configuration.getBench().getPhase() == Bench.Phase.BENCHED
                                ? pair.stream().anyMatch(proven)
                                : Votes.areMajority(configuration, proven)));
    }

    /** Whether that emptied replica completes its pair, beside a proven one. */
    private boolean countsEmptied(int node, Configuration configuration) {
        NodeInfo info = survey.info(node);
        return info != null
                && (configuration.getBench().getRegistrar() == 0
                        ? info.getCondition().getCaught()
                        : hasRegistrar(configuration));
    }

    private boolean controlMayElect() {
        return mayElect(
                Groups.CONTROL,
                replicas.configurationOf(Objects.requireNonNull(layout.placement(Groups.CONTROL))),
                List.of());
    }

    /**
     * Whether it has a quorum without an operator, so that no disk need be trusted for its sake.
     *
     * @param started voters that are down or hang, and are taken to have restarted or resumed
     */
    private boolean mayElect(int group, Configuration configuration, List<Integer> started) {
        List<Integer> voters = configuration.getVotersList();
        List<Integer> up = voters.stream()
                .filter(id ->
                        (survey.info(id) != null && !replicas.hangs(id)) || late.contains(id) || started.contains(id))
                .toList();
        List<Integer> intact = up.stream()
                .filter(id -> !replicas.isEmptied(group, id) && !replicas.isBlank(group, id))
                .toList();
        List<Integer> proven = intact.stream()
                .filter(id -> !replicas.isUnproven(group, id) && (!started.contains(id) || replicas.hangs(id)))
                .toList();
        List<Integer> pair = configuration.getBench().getPairList();
        boolean pairSuffices = configuration.getBench().getPhase() == Bench.Phase.BENCHED
                && pair.stream().allMatch(id -> intact.contains(id) || countsEmptied(id, configuration))
                && (configuration.getBench().getRegistrar() == 0
                        || hasRegistrar(configuration)
                        || proven.containsAll(pair))
                && (intact.containsAll(pair)
                        || Votes.count(configuration, id -> pair.contains(id) && proven.contains(id)) > 0);
        return pairSuffices
                || Votes.areMajority(configuration, proven::contains)
                || (!layout.areTooFew(group, voters.size()) && intact.containsAll(voters));
    }

    private String trust(List<Integer> doubted) {
        restarted.addAll(doubted);
        return " if the restarted disk is surely current, run "
                + replicas.ofUsers(doubted)
                        .map(id -> "`lhstore node trust " + id + "`")
                        .collect(Collectors.joining(" and "))
                + ". `lhstore node trust --all` does so for all groups at once.";
    }

    private boolean isRemoved(int node) {
        Member member = layout.member(node);
        return member != null && member.getState() == Member.State.REMOVED;
    }

    private String awaitPair(List<Integer> absent) {
        String nodes = replicas.nodes(absent);
        return "waiting for " + nodes + ", which every commit has needed since another replica was benched. "
                + bringBack(absent) + "; or, only if it is lost for good, "
                + (absent.stream().anyMatch(replicas::hangs) ? "stop it and " : "")
                + "run `lhstore node trust --all --lost "
                + replicas.ofUsers(absent).map(String::valueOf).collect(Collectors.joining(","))
                + "`. Commits can then be lost if a restarted disk is an old copy, if a second process has run in"
                + " another's place, or if that node ever returns with its disk.";
    }
}
