package io.lhstore.client.admin;

import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.ClusterView;
import io.lhstore.client.admin.survey.FetchedListings;
import io.lhstore.client.admin.survey.Losses;
import io.lhstore.client.admin.survey.NodeLink;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.StrandedList;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Listing;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The way back from lost majorities, from {@link Admin#recovery}: {@link #plan}, {@link #begin} and {@link #await}. The
 * cluster carries out a plan that has begun, whatever becomes of this process.
 */
public final class Recovery {

    /** What giving up some nodes' disks costs. */
    public static final class Plan {
        private final RecoveryPlan recorded;
        private final boolean begun;

        /** Where a lost control group is rebuilt. */
        private final @Nullable String controlHost;

        /** The cluster's recoveries up to this one. */
        private final List<RecoveryPlan> history;

        private final List<Listing> listings;

        /** The plan names loops, and users know only their nodes. */
        private final Layout layout;

        private Plan(
                Layout layout,
                List<RecoveryPlan> history,
                List<Listing> listings,
                boolean begun,
                @Nullable String controlHost) {
            this.layout = layout;
            this.history = history;
            this.listings = listings;
            recorded = history.get(history.size() - 1);
            this.begun = begun;
            this.controlHost = controlHost;
        }

        /** Also that of the generation which it starts. */
        public long id() {
            return RecoveryPlans.id(recorded);
        }

        /** Whether the cluster has recorded it. */
        public boolean hasBegun() {
            return begun;
        }

        public boolean isDone() {
            return recorded.getStage() == RecoveryPlan.Stage.DONE && !RecoveryPlans.hasWork(recorded);
        }

        /** What it may have cost was committed below this. 0 until it has taken one. */
        public long timestamp() {
            return recorded.getTimestamp();
        }

        /** The nodes that were named. */
        public List<Integer> lost() {
            return Loops.nodesOf(recorded.getLostList(), layout);
        }

        /** Those of them that did not come back with an empty disk. */
        public List<Integer> givenUp() {
            return Loops.nodesOf(RecoveryPlans.givenUp(recorded), layout);
        }

        public List<Loss> losses() {
            return recorded.getGroupsList().stream()
                    .map(lost -> Loss.of(lost, layout))
                    .toList();
        }

        /** Whole once it is done. */
        public List<Casualty> casualties() {
            return StrandedList.of(history, listings).decided().stream()
                    .map(Casualty::of)
                    .toList();
        }

        /** The sweeps and expiry rules that it has stopped, in the words of their commands, once it has begun. */
        public List<String> stoppedSweeps() {
            return commands(recorded.getStoppedList());
        }

        /** The observers, holds and settings that a surviving control replica had logged otherwise than the rebuilt table has them. */
        public List<String> forgottenOrders() {
            return recorded.getForgottenList();
        }

        /** The hold that keeps old versions until an operator has checked a rebuilt control group's table. */
        public Optional<String> hold() {
            return Optional.of(recorded.getHold()).filter(name -> !name.isEmpty());
        }

        /** Of the last few sweeps that had ended, those whose writes a rebuilt bucket may lack, and that it does not repeat. */
        public List<String> undoneSweeps() {
            return commands(recorded.getUndoneList());
        }

        /** The deletions that a rebuilt bucket may have lacked, and that the cluster repeats by itself. */
        public List<String> repeatedDeletions() {
            return commands(recorded.getDeletionsList().stream()
                    .map(SweepPlan::getTask)
                    .distinct()
                    .toList());
        }

        /** The deletions and rules whose keys may be back, since nothing says which of those a rewind had brought back. */
        public List<String> rewoundDeletions() {
            return commands(recorded.getRewoundList());
        }

        private static List<String> commands(List<SweepTask> tasks) {
            return tasks.stream()
                    .map(task -> new Sweep.Task(task.toBuilder()).toString())
                    .toList();
        }

        /** The recoveries before it, oldest first, once it has begun. One that is not done was taken over by the next. */
        public List<Plan> earlier() {
            return IntStream.rangeClosed(1, recorded.getEarlierCount())
                    .mapToObj(count -> new Plan(layout, history.subList(0, count), listings, true, null))
                    .toList();
        }

        /** Its stage, for people. */
        @Override
        public String toString() {
            return RecoveryPlans.describe(recorded, layout);
        }
    }

    private static final int POLL_MILLIS = 250;

    /** These read buckets. */
    private static final Set<RecoveryPlan.Stage> READING =
            EnumSet.of(RecoveryPlan.Stage.SEARCHING, RecoveryPlan.Stage.DONE);

    /** No other stage takes so many polls, unless it waits for something. */
    private static final int POLLS = 120;

    /** Long enough for an election, and for a leader without a quorum to give up. */
    private static final int SECOND_LOOK_MILLIS = 3000;

    /** While buckets move, some node is always a version of the table behind. */
    private static final int MOST_LOOKS = 20;

    private final NodeLink link;
    private final RandomGenerator random;
    private final FetchedListings listings;

    public Recovery(NodeLink link, RandomGenerator random) {
        this.link = link;
        this.random = random;
        listings = new FetchedListings(link);
    }

    public DoubtfulKeys doubts() {
        return new DoubtfulKeys(link);
    }

    /** The nodes that are silent or have lost copies, and those that an unfinished recovery names. */
    public List<Integer> suspects() {
        ClusterView view = link.look(Cluster.FULL);
        // A node does not call itself refilling for a group that its table has yet to list.
        List<Integer> emptied = new Losses(view, List.of())
                .all().stream().flatMap(loss -> loss.getEmptiedList().stream()).toList();
        RecoveryPlan last = view.layout().recovery();
        return view.layout().members().stream()
                .filter(member ->
                        (RecoveryPlans.isRunning(last) && last.getLostList().contains(member.getId()))
                                || emptied.contains(member.getId())
                                || (member.getState() != Member.State.REMOVED && isSuspect(view, member.getId())))
                .map(member -> Loops.nodeOf(member.getId(), view.layout()))
                .distinct()
                .toList();
    }

    private static boolean isSuspect(ClusterView view, int node) {
        return view.nodes().stream().noneMatch(info -> info.getMember().getId() == node && !info.getRefilling());
    }

    /** The recovery that is under way, or else the last one. */
    public Optional<Plan> last() {
        return last(link.look(Cluster.BRIEF));
    }

    private Optional<Plan> last(ClusterView view) {
        return view.layout().recovery().hasLineage() ? Optional.of(recorded(view)) : Optional.empty();
    }

    private Plan recorded(ClusterView view) {
        return new Plan(
                view.layout(), RecoveryPlans.all(view.layout().recovery()).toList(), listings.of(view), true, null);
    }

    /**
     * What giving up exactly those nodes' disks costs. It changes nothing. If a recovery has begun that leaves nothing
     * more to do about them, it is that one's plan. Empty if no group has lost a majority.
     *
     * @throws UnavailableException if it can't be told, as when another node that is needed is silent
     * @throws RefusedException if one of the nodes is not lost, or another runs an older release
     */
    public Optional<Plan> plan(Collection<Integer> nodes) {
        link.pause(SECOND_LOOK_MILLIS);
        long askedMillis = link.wallMillis();
        ClusterView view = link.look(Cluster.FULL);
        List<Integer> lost = lostLoops(view, nodes);
        Losses losses = new Losses(view, lost);
        for (int look = 1; losses.obstacle().isPresent() && look < (losses.isOnlyEarly() ? MOST_LOOKS : 2); look++) {
            link.pause(SECOND_LOOK_MILLIS);
            Layout before = view.layout();
            askedMillis = link.wallMillis();
            view = link.look(Cluster.FULL);
            losses = new Losses(view, lost, before);
        }
        return plan(view, losses, lost, askedMillis);
    }

    /** A process ends if any of its loops is given up, so that is done to all or none. Some may only be emptied. */
    private static List<Integer> lostLoops(ClusterView view, Collection<Integer> nodes) {
        Map<Integer, NodeInfo> answers = new HashMap<>();
        view.nodes().forEach(info -> answers.put(info.getMember().getId(), info));
        List<Integer> lost = new ArrayList<>();
        for (int node : nodes) {
            Member member = view.layout().member(node);
            if (member == null) {
                throw new IllegalArgumentException("there is no node " + node);
            }
            // An unfinished recovery may have removed them already.
            int first = Loops.nodeOf(node, view.layout());
            List<Integer> loops = view.layout().members().stream()
                    .filter(loop -> Loops.process(loop).equals(Loops.process(member)))
                    .map(Member::getId)
                    .filter(id -> Loops.nodeOf(id, view.layout()) == first)
                    .toList();
            long silent = loops.stream().filter(id -> !answers.containsKey(id)).count();
            if (silent > 0 && silent < loops.size()) {
                throw new UnavailableException(
                        "only some loops of node " + node + " answer: restart it, or stop it if its disk is lost");
            }
            List<Integer> gone = loops.stream()
                    .filter(id -> silent > 0
                            || Objects.requireNonNull(answers.get(id)).getEmptiedCount() > 0
                            || view.layout().recovery().getLostList().contains(id))
                    .toList();
            lost.addAll(gone.isEmpty() ? List.of(node) : gone);
        }
        return lost.stream().distinct().toList();
    }

    private Optional<Plan> plan(ClusterView view, Losses losses, Collection<Integer> lost, long askedMillis) {
        losses.obstacle().ifPresent(obstacle -> {
            throw new UnavailableException(obstacle);
        });
        RecoveryPlan last = view.layout().recovery();
        if (losses.arePlanned()) {
            return Optional.of(recorded(view));
        } else if (losses.all().isEmpty() && !RecoveryPlans.isRunning(last)) {
            boolean repeated = !lost.isEmpty() && last.getLostList().containsAll(lost);
            return repeated ? Optional.of(recorded(view)) : Optional.empty();
        }
        RecoveryPlan plan = withLastOrders(losses.plan(random.nextLong(1, Long.MAX_VALUE), askedMillis), view);
        String controlHost = RecoveryPlans.find(plan, Groups.CONTROL)
                .map(LostGroup::getHost)
                .map(id -> Objects.requireNonNull(view.layout().member(id)).getAddress())
                .orElse(null);
        return Optional.of(new Plan(view.layout(), List.of(plan), List.of(), false, controlHost));
    }

    /** Adds what the nodes know of a lost control group's last orders. */
    private static RecoveryPlan withLastOrders(RecoveryPlan planned, ClusterView view) {
        RecoveryPlan.Builder plan = planned.toBuilder();
        RecoveryPlans.find(planned, Groups.CONTROL)
                .filter(lost -> lost.getHost() != 0)
                .ifPresent(lost -> LastOrders.addTo(plan, view));
        return plan.build();
    }

    /**
     * Has the cluster record the plan. Commits that only the lost disks held are then gone, also if those come back.
     *
     * @throws RefusedException if another recovery has begun since the plan was made
     */
    public void begin(Plan plan) {
        AdminRequest.Builder order = plan.controlHost == null
                ? AdminRequest.newBuilder().setRecover(plan.recorded)
                : AdminRequest.newBuilder().setRebuildControl(plan.recorded);
        for (int poll = 0; !plan.begun && !isRecorded(plan); poll++) {
            if (poll == POLLS) {
                throw new UnavailableException("the control group has not recorded the plan: run this again");
            }
            Response answer = link.ask(
                    plan.controlHost, Request.newBuilder().setAdmin(order).build());
            if (answer.getCode() != Response.Code.OK) {
                throw Engine.failure(answer);
            }
            link.pause(POLL_MILLIS);
        }
    }

    private boolean isRecorded(Plan plan) {
        return last().filter(last -> Lineages.includes(last.recorded.getLineage(), plan.id()))
                .isPresent();
    }

    /**
     * Returns the plan, or one that took it over, once it is done. Buckets with no survivor then still await their data.
     *
     * @param progress is told of each stage that is seen
     * @throws UnavailableException if the recovery stands still. It goes on by itself once the cause is gone
     */
    public Plan await(Plan plan, Consumer<Plan> progress) {
        Plan seen = plan;
        Set<Integer> leaderless = new HashSet<>();
        for (int poll = 0; !seen.isDone(); poll++) {
            link.pause(POLL_MILLIS);
            ClusterView view = link.look(Cluster.BRIEF);
            Plan now = last(view).orElse(seen);
            if (READING.contains(seen.recorded.getStage())) {
                // The search takes as long as the data needs. It stands still only while one group stays without a
                // leader.
                leaderless.retainAll(leaderless(view));
                if (leaderless.isEmpty()) {
                    leaderless.addAll(leaderless(view));
                    poll = 0;
                }
            }
            boolean later = now.id() == seen.id()
                    ? now.recorded.getStep() > seen.recorded.getStep()
                    : Lineages.includes(now.recorded.getLineage(), seen.id());
            if (later) {
                // It may have ended, and another begun, between two looks.
                long awaited = seen.id();
                seen = now.earlier().stream()
                        .filter(earlier -> earlier.id() == awaited && earlier.isDone())
                        .findFirst()
                        .orElse(now);
                poll = 0;
                progress.accept(seen);
            } else if (poll + 1 >= POLLS) {
                throw new UnavailableException(seen + ", and stands still: see `lhstore status`, and run this again");
            }
        }
        return seen;
    }

    private static Set<Integer> leaderless(ClusterView view) {
        Set<Integer> groups = new HashSet<>();
        Survey.placements(view.layout()).forEach(placement -> groups.add(placement.getGroup()));
        view.nodes().forEach(node -> node.getLeadsList().forEach(groups::remove));
        return groups;
    }
}
