package io.lhstore.simulator.world;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Response;

/**
 * The time that a {@link Loop} takes over its work, and the pauses of its process. Work is in microseconds of a
 * processor of speed 1, fitted to a small virtual machine: packets cost it far more than what they carry.
 */
public final class Processor {
    /** A timer, or a worker thread's result. */
    static final long TASK = 2;

    static final long FRAME_IN = 35;
    static final long FRAME_OUT = 50;
    private static final long MESSAGE = 2;
    private static final long LOG_ENTRY = 6;
    /** It is charged with the answer, so that a refusal is cheaper than the work. */
    private static final long SERVICE = 10;

    private static final long SHORTEST_PAUSE = 2 * MILLI;
    private static final long MEAN_TIME_BETWEEN_PAUSES = 2 * SECOND;

    private final Dice dice;
    private final long longestPause;
    private double speed;
    private long pauseStart;
    private long pauseEnd;
    private long busyUntil;

    /** Each order of magnitude of pauses up to the longest is equally common. With 0 there are none. */
    public Processor(Dice dice, double speed, long longestPause) {
        this.dice = dice;
        this.speed = speed;
        this.longestPause = longestPause;
    }

    public double speed() {
        return speed;
    }

    public void setSpeed(double speed) {
        this.speed = speed;
    }

    public static long toReceive(Frame frame) {
        return FRAME_IN + contents(FlatSteps.spelledOut(frame));
    }

    public static long toSend(Frame sent) {
        Frame frame = FlatSteps.spelledOut(sent);
        long work = FRAME_OUT + contents(frame);
        for (Response response : frame.getResponsesList()) {
            work += response.getCode() == Response.Code.OVERLOADED ? 0 : SERVICE;
        }
        return work;
    }

    private static long contents(Frame frame) {
        long work = MESSAGE
                * (frame.getRequestsCount() + frame.getResponsesCount() + frame.getRaftCount() + frame.getPeerCount());
        for (RaftMessage message : frame.getRaftList()) {
            work += LOG_ENTRY * message.getEntriesCount();
        }
        return work;
    }

    /** How long from now until the work is done. Loops that share a processor wait for each other. */
    long duration(long now, long work) {
        long start = Math.max(now, busyUntil);
        busyUntil = start + durationAlone(start, work);
        return busyUntil - now;
    }

    private long durationAlone(long now, long work) {
        long duration = Math.round(work / speed);
        if (longestPause == 0) {
            return duration;
        }
        while (pauseEnd <= now) {
            pauseStart = pauseEnd + dice.nextLong(2 * MEAN_TIME_BETWEEN_PAUSES);
            pauseEnd = pauseStart + dice.scaled(SHORTEST_PAUSE, longestPause);
        }
        return now + duration < pauseStart ? duration : duration + pauseEnd - Math.max(now, pauseStart);
    }
}
