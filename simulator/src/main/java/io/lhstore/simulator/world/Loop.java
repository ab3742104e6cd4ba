package io.lhstore.simulator.world;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.Pacing;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A process's one thread: it takes its inputs in batches, flushes after each, ticks, and can be paused or ended. Its work
 * takes no time until it is given a {@link Processor}. From then on, what comes during a turn waits for the next one.
 */
public final class Loop {
    /** In a microsecond, which is the world's unit. */
    static final long NANOS = 1000;

    final FlushPolicy policy;
    final Pacing pacing;
    int clients;

    private final World world;
    private final Dice dice;
    private final Latency gathering;
    private final Runnable flush;
    private final Deque<Runnable> inputs = new ArrayDeque<>();
    private boolean scheduled;
    private boolean tickWaiting;
    private int pauses;
    private boolean ended;
    private @Nullable Processor processor;
    private boolean hasNode;
    private boolean inTurn;
    private long waitingWork;
    private long sendingWork;

    /** A write takes no time until its turn ends, so the policy is told of it as time lost. */
    private long packetWork;

    private long busyMicros;
    private long runningMicros;

    public Loop(World world, Dice dice, Latency gathering, Runnable flush) {
        this.world = world;
        this.dice = dice;
        this.gathering = gathering;
        this.flush = flush;
        policy = new FlushPolicy(
                () -> world.now() * NANOS,
                () -> packetWork * NANOS,
                nanos -> world.after(Math.ceilDiv(nanos, NANOS), () -> submit(() -> {})));
        pacing = new Pacing(() -> world.now() * NANOS, () -> hasNode ? (busyMicros - runningMicros) * NANOS : 0);
    }

    /** Ticks that fall in a pause are merged into one. */
    public void tickEvery(long period, Runnable tick) {
        Runnable input = () -> {
            tickWaiting = false;
            tick.run();
        };
        world.after(dice.nextLong(period), new Runnable() {
            @Override
            public void run() {
                if (ended) {
                    return;
                }
                world.after(period, this);
                if (!tickWaiting) {
                    tickWaiting = true;
                    inputs.add(input);
                    drain();
                }
            }
        });
    }

    public void runOn(@Nullable Processor processor) {
        this.processor = processor;
        waitingWork = 0;
    }

    /** The time that all its turns have taken. */
    public long busyMicros() {
        return busyMicros;
    }

    /** The part of that in which it had its processor. */
    long runningMicros() {
        return runningMicros;
    }

    /** For each write of the flush: the turn ends this much work later. */
    void spend(long work) {
        sendingWork += work;
        packetWork += Processor.FRAME_OUT;
    }

    public void submit(Runnable input) {
        submit(input, Processor.TASK);
    }

    public void submit(Runnable input, long work) {
        if (!ended) {
            waitingWork += work;
            inputs.add(input);
            wake();
        }
    }

    /** Work that shares a packet, whose cost is counted apart. */
    void spendOnContents(Frame frame) {
        sendingWork += Processor.toSend(frame) - Processor.FRAME_OUT;
    }

    void addNode() {
        hasNode = true;
        pacing.runNodes();
    }

    /** In microseconds. While work takes no time, nothing is gained by waiting. */
    long untilSync(boolean own) {
        return processor == null ? 0 : Math.ceilDiv(pacing.untilSync(own), NANOS);
    }

    void wantTurn() {
        submit(() -> {}, 0);
    }

    public void pause() {
        pauses++;
    }

    public void resume() {
        pauses--;
        wake();
    }

    public void end() {
        ended = true;
        inputs.clear();
    }

    public boolean hasEnded() {
        return ended;
    }

    private void wake() {
        if (!scheduled && !inTurn && pauses == 0) {
            scheduled = true;
            world.after(gathering.draw(dice), () -> {
                scheduled = false;
                drain();
            });
        }
    }

    private void drain() {
        if (pauses > 0 || inputs.isEmpty() || inTurn) {
            return;
        }
        if (processor != null) {
            takeTurn(processor);
            return;
        }
        while (!inputs.isEmpty()) {
            inputs.remove().run();
        }
        if (!ended) {
            flush.run();
            policy.writeDue();
        }
    }

    private void takeTurn(Processor on) {
        int count = inputs.size();
        policy.beginTurn(world.now() * NANOS);
        pacing.beginTurn(world.now() * NANOS);
        inTurn = true;
        afterWork(on, waitingWork, () -> {
            for (int i = 0; i < count && !ended; i++) {
                inputs.remove().run();
            }
            sendingWork = 0;
            if (!ended) {
                flush.run();
                policy.writeDue();
            }
            afterWork(on, sendingWork, () -> {
                policy.endTurn();
                rest(pacing.restAfterTurn(clients) / NANOS);
            });
        });
        waitingWork = 0;
    }

    private void rest(long micros) {
        if (micros > 0) {
            world.after(micros, () -> rest(0));
        } else {
            inTurn = false;
            drain();
        }
    }

    private void afterWork(Processor on, long work, Runnable next) {
        long duration = on.duration(world.now(), work);
        busyMicros += duration;
        runningMicros += Math.round(work / on.speed());
        world.after(duration, next);
    }
}
