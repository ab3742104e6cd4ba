package io.lhstore.simulator.scale;

import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.simulator.load.Programs.Program;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Processor;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** One process that offers transactions through a few stores, at a rate that ignores their answers, as `bench` does. */
public final class Generator {
    /** With this many seconds of arrivals unfinished, more are dropped. */
    private static final int BACKLOG_SECONDS = 3;

    private static final int LEAST_BACKLOG = 100;

    /** What has ended. Latencies are in microseconds, from the arrival. */
    public static final class Ended {
        public final Histogram latencies = new Histogram(2);
        public long failed;
        public long dropped;
    }

    final List<Worker> workers;

    private final World world;
    private final Dice dice;
    private final Supplier<Program> programs;
    private Ended ended = new Ended();
    private int unfinished;

    public Generator(World world, List<Worker> workers, Supplier<Program> programs) {
        this.world = world;
        this.dice = world.newDice();
        this.workers = List.copyOf(workers);
        this.programs = programs;
    }

    void runOn(Processor processor) {
        workers.forEach(worker -> worker.client.loop.runOn(processor));
    }

    public void stopFor(long duration) {
        workers.forEach(worker -> worker.client.loop.pause());
        world.after(duration, () -> workers.forEach(worker -> worker.client.loop.resume()));
    }

    public void offer(double perSecondAndStore, long duration) {
        if (perSecondAndStore > 0) {
            arriveLater(perSecondAndStore * workers.size(), world.now() + duration);
        }
    }

    /** Since the last call. */
    public Ended takeEnded() {
        Ended taken = ended;
        ended = new Ended();
        return taken;
    }

    private void arriveLater(double perSecond, long end) {
        long gap = Math.round(dice.nextExponential() * SECOND / perSecond);
        if (world.now() + gap < end) {
            world.after(gap, () -> {
                arrive(Math.max(LEAST_BACKLOG, perSecond * BACKLOG_SECONDS));
                arriveLater(perSecond, end);
            });
        }
    }

    private void arrive(double backlog) {
        if (unfinished >= backlog) {
            ended.dropped++;
        } else {
            launch(() -> {});
        }
    }

    /** A closed loop. */
    public void keepOneGoing(long end) {
        if (world.now() < end) {
            launch(() -> keepOneGoing(end));
        }
    }

    private void launch(Runnable then) {
        long start = world.now();
        Worker worker = dice.pick(workers);
        unfinished++;
        worker.launch(() -> worker.transact(programs.get(), true), succeeded -> {
            unfinished--;
            if (succeeded) {
                ended.latencies.recordValue(world.now() - start);
            } else {
                ended.failed++;
            }
            then.run();
        });
    }
}
