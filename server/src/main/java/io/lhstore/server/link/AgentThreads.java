package io.lhstore.server.link;

import io.lhstore.transport.PacedLoop;
import io.lhstore.transport.ThreadNeed;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The agent's threads. A frame that changes threads costs a wake-up, so the others are used only while the first can't keep up. */
final class AgentThreads {
    private static final int MOST = 8;

    private final class Loop extends PacedLoop {
        Loop() {
            super(new DefaultThreadFactory("lhstore-link", true));
        }

        /** So it never rests as a crowd's thread does: a commit passes it eight times. */
        @Override
        protected int clients() {
            return 0;
        }

        @Override
        protected void endTurn() {
            policy().oneOf(inUse);
        }

        @Override
        protected void turnTook(long nanos) {
            busyNanos.add(nanos);
        }
    }

    /** How many to use, given how many are in use and how many those have kept at work. */
    interface Rule {
        int wanted(int inUse, double atWork);
    }

    private final List<Loop> loops;
    private final Rule rule;
    private final LongAdder busyNanos = new LongAdder();
    private volatile int inUse = 1;
    private long reviewedAt = System.nanoTime();

    AgentThreads(int most, Rule rule) {
        this.rule = rule;
        loops = Stream.generate(Loop::new).limit(most).toList();
    }

    static AgentThreads forThisMachine() {
        int most = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST);
        return new AgentThreads(most, (inUse, atWork) -> ThreadNeed.wanted(inUse, atWork, most));
    }

    PacedLoop first() {
        return loops.getFirst();
    }

    /** Where the connection with this number should be now. */
    PacedLoop homeOf(int number) {
        return loops.get(Math.floorMod(number, inUse));
    }

    int inUse() {
        return inUse;
    }

    double pressure() {
        return loops.stream().limit(inUse).mapToDouble(Loop::pressure).max().orElseThrow();
    }

    /** On the first thread, at each tick. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Other threads only read.
    void review() {
        long elapsed = System.nanoTime() - reviewedAt;
        reviewedAt += elapsed;
        inUse = rule.wanted(inUse, (double) busyNanos.sumThenReset() / elapsed);
    }

    void close() {
        loops.stream()
                .map(loop -> loop.shutdownGracefully(0, 0, TimeUnit.SECONDS))
                .toList()
                .forEach(ended -> {
                    var _ = ended.awaitUninterruptibly();
                });
    }
}
