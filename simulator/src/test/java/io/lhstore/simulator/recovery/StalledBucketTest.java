package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.Recovery;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Bucket 0 is lost. Its child has two dead voters, two sound ones, and one that has missed the split. So the child can
 * elect a leader, but commits nothing.
 */
class StalledBucketTest extends Script {
    private static final int CHILD = 1;
    private static final String KEY = keyIn(CHILD, 2, "k");

    private final List<Hold<RaftMessage>> untilTheLoss = new ArrayList<>();
    private List<Host> doomed;
    private List<Host> sound;
    private Rescuer rescuer;

    @BeforeEach
    void moveOnlyTheChild() {
        controlNodes = 3;
        replicas = 5;
        start(5, 1);
        doomed = followers(0);
        Host kept = doomed.removeLast();
        keepParentFrom(doomed.removeFirst());
        // It will lead the child too. The first and the last are drained.
        doomed.add(1, leader(0));
        growTo(2);
        Host added = addNode();
        drain(doomed.getFirst());
        eventually("the child has moved", () -> cluster.layout.replicas(CHILD).contains(id(added)));
        sound = List.of(kept, added);
        put(KEY, "kept");
        seconds(2);
    }

    @AfterEach
    void replaceTheLostNodes() {
        doomed.forEach(_ -> cluster.add(Member.Role.ANY));
    }

    @Test
    void aVoterThatIsElectedAfterThePlanMakesWayForTheSurvivor() {
        Recovery.Plan plan = loseAndPlan();
        Host survivor = survivorOf(plan);
        Hold<RaftMessage> muted = holdOfChild(message -> !isVote(message)).from(survivor.port());
        awaitRivalOf(survivor);
        muted.stopCatching();

        assertThat(getsPastSealing(plan)).as("the recovery goes on").isTrue();
        rescuer.await(plan);
        assertThat(get(KEY)).isEqualTo("kept");
    }

    @Test
    void soDoesOneWhoseSurvivorIsALearner() {
        Host learner = addNode();
        Hold<RaftMessage> acks =
                holdOfChild(message -> message.getKind() == Kind.APPENDED).from(learner.port());
        drain(doomed.getLast());
        eventually(
                "it has a copy",
                () -> replica(learner, CHILD)
                        .filter(copy -> copy.getLastIndex() > 0)
                        .isPresent());
        assertThat(leader(CHILD)).isIn(doomed);
        sound.forEach(voter -> untilTheLoss.add(holdOfChild(_ -> true).to(voter.port())));
        Hold<RaftMessage> votes = holdOfChild(StalledBucketTest::isVote);
        var _ = ask(leader(CHILD), prewrite(KEY, timestamp(), KEY, "never committed"));
        acks.release();
        seconds(1);
        Recovery.Plan plan = loseAndPlan();
        assertThat(survivorOf(plan)).isSameAs(learner);
        Hold<RaftMessage> outvoted = holdOfChild(StalledBucketTest::isVote).to(learner.port());
        votes.stopCatching();
        awaitRivalOf(learner);
        outvoted.stopCatching();

        assertThat(getsPastSealing(plan)).as("the recovery goes on").isTrue();
        rescuer.await(plan);
        assertThat(get(KEY)).isEqualTo("kept");
    }

    @Test
    void itsSurvivorIsMendedBeforeTheOtherReplicasGo() {
        Recovery.Plan plan = loseAndPlan();
        survivorOf(plan).disk().rows().rot(Span.of(Recorded.encode(KEY)), 2);
        rescuer.begin(plan);
        rescuer.await(plan);

        assertThat(get(KEY)).isEqualTo("kept");
    }

    private Host addNode() {
        Host added = cluster.add(Member.Role.ANY);
        keepParentFrom(added);
        eventually("it has joined", () -> cluster.member(added).isPresent());
        return added;
    }

    private void keepParentFrom(Host host) {
        untilTheLoss.add(
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(host.port()));
    }

    private Hold<RaftMessage> holdOfChild(Predicate<RaftMessage> test) {
        return hold(RaftMessage.class, message -> message.getGroup() == CHILD && test.test(message));
    }

    private static boolean isVote(RaftMessage message) {
        return message.getKind() == Kind.PRE_VOTED || message.getKind() == Kind.VOTED;
    }

    private Recovery.Plan loseAndPlan() {
        assertThat(leader(CHILD)).isIn(doomed);
        doomed.forEach(Host::destroy);
        seconds(5);
        untilTheLoss.forEach(Hold::stopCatching);
        rescuer = new Rescuer(cluster);
        return rescuer.recovery.plan(doomed.stream().map(this::id).toList()).orElseThrow();
    }

    private Host survivorOf(Recovery.Plan plan) {
        assertThat(plan.losses().getLast().group()).isEqualTo(CHILD);
        return cluster.host(plan.losses().getLast().survivor());
    }

    private void awaitRivalOf(Host survivor) {
        List<Integer> rivals =
                sound.stream().filter(voter -> voter != survivor).map(this::id).toList();
        eventually("it follows another", () -> rivals.contains(leaderKnownTo(survivor)));
    }

    private static int leaderKnownTo(Host host) {
        return replica(host, CHILD).orElseThrow().getLeader();
    }

    private boolean getsPastSealing(Recovery.Plan plan) {
        rescuer.begin(plan);
        seconds(30);
        return cluster.layout.recovery().getStageValue() > Stage.SEALING_VALUE;
    }
}
