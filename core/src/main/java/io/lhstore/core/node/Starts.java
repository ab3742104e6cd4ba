package io.lhstore.core.node;

import io.lhstore.core.io.Network;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Generation;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Start;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/**
 * Lets only one process count as a node, should two run with its address. Each start takes a number, and a peer refuses
 * all but the highest that it knows. A marker never travels without its node's number, which is logged before it. So by
 * the time that a start is proven in a group, a quorum of that group refuses every lower one for good.
 *
 * <p>The clock only helps to pick a number that is high enough. One that is too low costs another start.
 *
 * <p>No clock tells a twin from a dead start, since any frame may be read late. A peer that refuses one number asks the
 * process with the highest to repeat it. Only one that runs beside the refused process can.
 */
final class Starts {
    /** Below the milliseconds of a number, to tell apart two processes that began from copies of one disk. */
    private static final int RANDOM_BITS = 20;

    /** How long an overtaken process waits for proof that the other is alive. */
    private static final int WATCH_MILLIS = 4000;

    private static final long NEVER = Long.MIN_VALUE;

    private final Context context;
    private final Network network;
    private final Int2LongMap highest = new Int2LongOpenHashMap();

    /** By node, as the control group told this start. One is logged and passed on only once its node is heard. */
    private final Int2LongMap registered = new Int2LongOpenHashMap();

    /** By node: a refused number that its highest start has yet to be asked about, and the last that it repeated. */
    private final Int2LongMap refused = new Int2LongOpenHashMap();

    private final Int2LongMap repeated = new Int2LongOpenHashMap();
    private final long beganAt;

    /** 0 until the first tick. */
    private long own;

    private long overtakenAt = NEVER;
    private boolean restarting;

    Starts(Context context, Network network) {
        this.context = context;
        this.network = network;
        beganAt = context.now();
    }

    /** From a checkpoint or the log. */
    void restore(Start start) {
        highest.put(start.getNode(), start.getNumber());
    }

    /** Call before the node enters that lineage. The ids that it gives up may go to other nodes, with lower numbers. */
    void prepareFor(Lineage lineage) {
        for (Generation generation : Lineages.after(lineage, context.generation())) {
            highest.keySet().removeIf((int node) -> node > generation.getLastMember());
            registered.keySet().removeIf((int node) -> node > generation.getLastMember());
        }
    }

    /** Of this process. */
    Start own() {
        return Start.newBuilder().setNode(context.self()).setNumber(own).build();
    }

    List<Start> all() {
        return highest.keySet().intStream().sorted().mapToObj(this::startOf).toList();
    }

    /** @throws RestartException if a start that is gone had a higher number than this one */
    void tick() {
        if (restarting) {
            throw new RestartException("an earlier start of " + Loops.name(context.self(), context.layout)
                    + " had a higher number than this"
                    + " one, as when a clock was set back and the disk replaced: start it again");
        }
        if (own == 0) {
            long millis = Math.max(context.clock.wall(), (highest.get(context.self()) >> RANDOM_BITS) + 1);
            own = millis << RANDOM_BITS | context.random.nextInt(1 << RANDOM_BITS);
        }
        if (context.self() != 0) {
            raise(context.self(), own);
        }
        if (overtakenAt != NEVER && context.now() - overtakenAt > WATCH_MILLIS) {
            context.log.afterSync(() -> restarting = true);
        }
    }

    Frame.Builder sign(Frame.Builder frame) {
        if (frame.getRaftCount() == 0 && frame.getPeerCount() == 0) {
            return frame;
        }
        for (int i = 0; i < frame.getRaftCount(); i++) {
            RaftMessage message = frame.getRaft(i);
            for (int j = 0; j < message.getEntriesCount(); j++) {
                LogEntry entry = message.getEntries(j);
                if (entry.hasMarker()) {
                    mention(frame, entry.getMarker().getNode());
                }
            }
        }
        for (int i = 0; i < frame.getPeerCount(); i++) {
            PeerMessage message = frame.getPeer(i);
            // A snapshot may stand for any markers.
            if (message.getSnapshotPart().hasPoint()) {
                frame.clearStarts().addAllStarts(all());
            }
        }
        return frame.setStart(own).setUptimeMillis(context.now() - beganAt);
    }

    private void mention(Frame.Builder frame, int node) {
        if (frame.getStartsList().stream().noneMatch(start -> start.getNode() == node)) {
            frame.addStarts(startOf(node));
        }
    }

    /**
     * Whether a frame from a node of this generation may be acted on.
     *
     * @throws MisconfiguredException if it shows that a later start of this node is running
     */
    boolean admits(long connection, Frame frame) {
        if (own == 0) {
            return false;
        }
        for (int i = 0; i < frame.getStartsCount(); i++) {
            learn(connection, frame.getFrom(), frame.getStarts(i));
        }
        int from = frame.getFrom();
        if (frame.getStart() != 0 && !isOvertaken()) {
            raise(from, Math.max(frame.getStart(), registered.get(from)));
            if (frame.getStart() < highest.get(from)) {
                refuse(connection, from, frame.getStart());
                return false;
            }
            if (refused.containsKey(from)) {
                reply(connection, from, startOf(from).toBuilder().setChallenge(refused.remove(from)));
            }
        }
        return !isOvertaken();
    }

    /** It then hears nobody, and will soon stop. */
    boolean isOvertaken() {
        return overtakenAt != NEVER;
    }

    private void refuse(long connection, int node, long number) {
        Start.Builder refusal = startOf(node).toBuilder();
        if (repeated.get(node) == number) {
            refusal.setRunsBeside(number);
        } else {
            refused.put(node, number);
        }
        reply(connection, node, refusal);
    }

    /** On the same connection, since the address may lead to the other process. */
    private void reply(long connection, int node, Start.Builder start) {
        Member member = context.layout.member(node);
        network.reply(
                connection,
                Frame.newBuilder()
                        .setCluster(context.generation())
                        .setFrom(context.self())
                        .setToLoop(member == null ? 0 : Loops.index(member.getAddress()))
                        .setTableVersion(context.layout.version())
                        .setSupportedLevel(context.layout.featureLevel())
                        .addStarts(start)
                        .build());
    }

    private void learn(long connection, int from, Start start) {
        raise(start.getNode(), start.getNumber());
        if (start.getNode() == from && start.getRunsBeside() != 0) {
            repeated.put(from, start.getRunsBeside());
        }
        if (start.getNode() != context.self()) {
            return;
        }
        if (start.getNumber() == own && start.getChallenge() != 0) {
            reply(connection, from, start.toBuilder().clearChallenge().setRunsBeside(start.getChallenge()));
        }
        learnOwn(start.getNumber());
        if (start.getRunsBeside() == own) {
            throw new MisconfiguredException(
                    "another process is running as " + Loops.name(context.self(), context.layout)
                            + ", with the same address, and has taken this one's place: give each node an address of its own");
        }
    }

    /** From the control group. */
    void learn(Start start) {
        registered.mergeLong(start.getNode(), start.getNumber(), Math::max);
        if (start.getNode() == context.self()) {
            learnOwn(start.getNumber());
        }
    }

    /** A start of this node has had that number. */
    void learnOwn(long number) {
        raise(context.self(), number);
        if (number > own && !isOvertaken()) {
            overtakenAt = context.now();
        }
    }

    private void raise(int node, long number) {
        if (number > highest.get(node)) {
            highest.put(node, number);
            context.log.append(LogRecord.newBuilder().setStart(startOf(node)).build());
        }
    }

    private Start startOf(int node) {
        return Start.newBuilder().setNode(node).setNumber(highest.get(node)).build();
    }
}
