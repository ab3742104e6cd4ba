package io.lhstore.core.node;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.FrameOrBuilder;
import io.lhstore.protocol.wire.Generation;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the node in one {@linkplain Lineages generation} of its cluster. A frame names its sender's generation in place
 * of its cluster, so to the rest of the node another generation is as foreign as another cluster.
 */
final class Succession {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

    /** Longer than a request is held, so that the answer to one from a stranger carries the lineage. */
    private static final int MENTION_MILLIS = 2000;

    /** Members drawn for each greeting. Nodes that miss most others greet one each time, and few greet a single dead one. */
    private static final int DRAWS = 4;

    /** A rival that has been silent for so long is no longer warned of. */
    private static final int RIVAL_MILLIS = 30_000;

    private final Context context;
    private final Membership membership;
    private final Starts starts;

    private final Period greeting;
    private final SortedSet<Integer> rivals = new TreeSet<>();
    private long rivalHeardAt;
    private long mentionUntil;
    private int unsynced;

    Succession(Context context, Membership membership, Starts starts) {
        this.starts = starts;

        this.context = context;
        this.membership = membership;
        greeting = context.every(Setting.REPORT_MILLIS);
    }

    /** Frames carry the lineage only for a moment after a sign that somebody lacks it. */
    Frame.Builder sign(Frame.Builder frame) {
        if (context.wasRecovered() && (context.now() < mentionUntil || isIntroduction(frame))) {
            frame.setLineage(context.lineage());
        }
        return frame.setCluster(context.generation());
    }

    private static boolean isIntroduction(FrameOrBuilder frame) {
        return frame.getPeerList().stream().anyMatch(message -> message.hasJoin() || message.hasWelcome());
    }

    /**
     * Whether the frame is from a node of this cluster in another generation, and so must have no further effect.
     *
     * @throws MisconfiguredException if it shows that this node was given up
     */
    boolean turnsAway(Frame frame) {
        if (frame.getCluster() == context.generation() || !membership.isMember()) {
            return false;
        }
        mention();
        if (frame.getFrom() == 0) {
            return false;
        }
        Lineage theirs = frame.getLineage();
        boolean behind = Lineages.includes(context.lineage(), frame.getCluster());
        boolean related = theirs.getCluster() == context.lineage().getCluster();
        if (behind) {
            answerJoin(frame);
            answerStranger(frame);
            greetSender(frame);
        } else if (!related) {
            // It may be ahead, and says so in answer. If it is of another cluster, the member of that id is none the
            // worse.
            greetSender(frame);
        } else if (adopt(theirs) == null) {
            return false;
        } else if (isForestalled(theirs, frame.getFrom())) {
            throw givenUp();
        } else {
            noteRival(frame.getFrom());
            answerJoin(frame);
        }
        return behind || related;
    }

    /**
     * Whether a rival has given this node up, whose own recovery has come to nothing, and counts on a node that went with
     * the rival. There are then no two clusters to choose from, and this node would only mislead new clients.
     */
    private boolean isForestalled(Lineage rival, int sender) {
        RecoveryPlan plan = context.layout.recovery();
        return RecoveryPlans.id(plan) == context.generation()
                && plan.getStageValue() <= RecoveryPlan.Stage.SEALING_VALUE
                && Lineages.givesUpBeyond(rival, context.lineage(), context.self())
                && !Lineages.givesUpBeyond(context.lineage(), rival, sender);
    }

    private MisconfiguredException givenUp() {
        return new MisconfiguredException(
                Loops.name(context.self(), context.layout) + " was removed from its cluster by a recovery,"
                        + " which gave up its disk: use an empty data folder to rejoin. This one is as it was");
    }

    /** To the address that it gives, which this side's table may lack. The answer draws none from a rival. */
    private void answerJoin(Frame frame) {
        frame.getPeerList().stream()
                .filter(PeerMessage::hasJoin)
                .forEach(message ->
                        context.outbox.send(message.getJoin().getAddress(), PeerMessage.getDefaultInstance()));
    }

    /** The old side may have admitted it, and have stopped since. Then only its report says where it is. */
    private void answerStranger(Frame frame) {
        frame.getPeerList().stream()
                .map(message -> message.getReport().getMember())
                .filter(member -> member.getId() == frame.getFrom() && !isKnown(member))
                .forEach(member -> context.outbox.send(member.getAddress(), PeerMessage.getDefaultInstance()));
    }

    private boolean isKnown(Member member) {
        Member known = context.layout.member(member.getId());
        return known != null && known.getAddress().equals(member.getAddress());
    }

    private void greetSender(Frame frame) {
        Member sender = context.layout.member(frame.getFrom());
        if (sender != null && sender.getId() != context.self() && !isIntroduction(frame)) {
            membership.greet(sender.getAddress());
        }
    }

    /** {@link #adopt} for a client, which asks again until the move is durable. */
    Response.Builder serve(Lineage lineage) {
        String problem = adopt(lineage);
        if (problem != null) {
            return Response.newBuilder().setCode(Response.Code.INVALID).setDetail(problem);
        }
        return unsynced == 0
                ? Response.newBuilder()
                : Response.newBuilder().setCode(Response.Code.RETRY).setDetail("the generation is not on the disk yet");
    }

    /**
     * Moves on to the newest generation of that lineage, unless this node is in it or beyond it. The move is durable
     * after the next sync of the log.
     *
     * @return why it can't, or null
     * @throws MisconfiguredException if this node was given up. It has then written nothing
     */
    @Nullable
    String adopt(Lineage lineage) {
        String problem = Lineages.problem(lineage);
        if (problem != null || Lineages.includes(context.lineage(), Lineages.current(lineage))) {
            return problem;
        }
        List<Generation> newer = Lineages.after(lineage, context.generation());
        if (newer.isEmpty() || lineage.getCluster() != context.lineage().getCluster()) {
            return "node %d is in generation %x, which another recovery started"
                    .formatted(context.self(), context.generation());
        }
        if (newer.stream().anyMatch(generation -> Lineages.givesUp(generation, context.self()))) {
            throw givenUp();
        }
        starts.prepareFor(lineage);
        membership.enterGeneration(lineage);
        unsynced++;
        context.log.afterSync(() -> unsynced--);
        LOG.info("The cluster was recovered, and is in generation {}", Long.toHexString(context.generation()));
        mention();
        return null;
    }

    /**
     * Nodes that were given up may be a quorum by themselves, with no need of anybody. To them the survivors are down,
     * so every node keeps greeting members that are, or may be. The survivors may all have left by then, so the
     * recovered side keeps greeting the given-up nodes too.
     */
    void tick() {
        if (!greeting.isDue()) {
            return;
        }
        for (int draw = 0; draw < DRAWS; draw++) {
            Member member = context.layout.member(
                    1 + context.random.nextInt(context.layout.members().size()));
            if (member == null || member.getId() == context.self()) {
                continue;
            }
            if (mayBeSilent(member)) {
                membership.greet(member.getAddress());
                break;
            } else if (mayLiveOn(member)) {
                membership.dismiss(member.getAddress());
                break;
            }
        }
        if (context.now() - rivalHeardAt > RIVAL_MILLIS) {
            rivals.clear();
        }
    }

    /** The table never calls a draining member down. */
    private static boolean mayBeSilent(Member member) {
        return member.getState() == Member.State.DOWN || member.getState() == Member.State.DRAINING;
    }

    /** It does not if a member has its address by now. */
    private boolean mayLiveOn(Member member) {
        return member.getState() == Member.State.REMOVED
                && context.lineage().getGenerationsList().stream()
                        .anyMatch(generation -> generation.getGivenUpList().contains(member.getId()))
                && context.layout.members().stream()
                        .noneMatch(other -> other.getState() != Member.State.REMOVED
                                && other.getAddress().equals(member.getAddress()));
    }

    List<String> warnings() {
        return rivals.isEmpty()
                ? List.of()
                : List.of("it refuses the nodes " + rivals + ", which were recovered apart from it and are now another"
                        + " cluster: choose one side, and stop the other");
    }

    private void mention() {
        mentionUntil = context.now() + MENTION_MILLIS;
    }

    private void noteRival(int node) {
        rivalHeardAt = context.now();
        if (rivals.add(node)) {
            LOG.warn("Node {} was recovered apart from this one, and is refused. Neither side deletes anything", node);
        }
    }
}
