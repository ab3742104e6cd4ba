package io.lhstore.simulator.world;

import io.lhstore.core.io.Workers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One process's worker threads. Work runs at one instant and its result arrives at a later one, so the node can change
 * in between, and a crash can fall before the work or before its result.
 */
final class Lanes implements Workers {
    /** The process that the threads belong to. */
    interface Owner {
        /** Runs the work unless the process has ended, and ends the process if the work fails. */
        void onWorker(Runnable work);

        void onLoop(Runnable input);

        /** The least time from one sync's start to the next, as when cores are short. */
        long syncSpacing();

        /** How long its pacing has a sync wait, which otherwise is taken to begin. */
        long untilSync(boolean own);
    }

    private record Task(Lane lane, Supplier<Runnable> work) {}

    private final World world;
    private final Dice dice;
    private final Supplier<Hardware> hardware;
    private final Owner owner;
    private final Deque<Task> log = new ArrayDeque<>();
    private final Deque<Task> writes = new ArrayDeque<>();
    private final List<Task> stuck = new ArrayList<>();
    private List<Lane> hung = List.of();
    private boolean resting;
    private boolean awaitsSync;

    Lanes(World world, Dice dice, Supplier<Hardware> hardware, Owner owner) {
        this.world = world;
        this.dice = dice;
        this.hardware = hardware;
        this.owner = owner;
    }

    @Override
    public boolean maySync(boolean own) {
        if (resting) {
            return false;
        }
        long wait = owner.untilSync(own);
        if (wait > 0 && !awaitsSync) {
            awaitsSync = true;
            after(wait, () -> awaitsSync = false);
        } else if (wait <= 0 && owner.syncSpacing() > 0) {
            resting = true;
            after(owner.syncSpacing(), () -> resting = false);
        }
        return wait <= 0;
    }

    @Override
    public <T> void run(Lane lane, Supplier<T> work, Consumer<T> done) {
        Task task = new Task(lane, () -> {
            T result = work.get();
            return () -> done.accept(result);
        });
        if (isOrdered(lane)) {
            queue(lane).add(task);
            if (queue(lane).size() > 1) {
                return;
            }
        }
        start(task);
    }

    @Override
    public void after(long micros, Runnable action) {
        world.after(micros, () -> owner.onLoop(action));
    }

    /** Once what is in the ordered lanes is done: the sync under way, the next one, and the writes that waited for them. */
    void afterWrites(Runnable action) {
        after(Lane.LOG, () -> after(Lane.LOG, () -> after(Lane.WRITE, action)));
    }

    private void after(Lane lane, Runnable action) {
        run(lane, () -> action, Runnable::run);
    }

    /** Work in these lanes stops, and work in the others goes on. */
    void hang(List<Lane> lanes) {
        hung = lanes;
        List<Task> again = List.copyOf(stuck);
        stuck.clear();
        again.forEach(this::start);
    }

    /** What hangs stays so, and later work passes it. */
    void hangNoMore() {
        hung = List.of();
    }

    private void start(Task task) {
        world.after(
                halfLatency(task.lane),
                () -> owner.onWorker(() -> {
                    if (hung.contains(task.lane)) {
                        stuck.add(task);
                        return;
                    }
                    Runnable done = task.work.get();
                    world.after(halfLatency(task.lane), () -> finish(task.lane, done));
                }));
    }

    private void finish(Lane lane, Runnable done) {
        owner.onLoop(done);
        if (isOrdered(lane)) {
            queue(lane).remove();
            if (!queue(lane).isEmpty()) {
                start(queue(lane).element());
            }
        }
    }

    private long halfLatency(Lane lane) {
        Latency latency = switch (lane) {
            case LOG -> hardware.get().log();
            case WRITE -> hardware.get().write();
            case READ -> hardware.get().read();
            case BULK -> hardware.get().bulk();
        };
        return latency.draw(dice) / 2;
    }

    private static boolean isOrdered(Lane lane) {
        return lane == Lane.LOG || lane == Lane.WRITE;
    }

    private Deque<Task> queue(Lane lane) {
        return lane == Lane.LOG ? log : writes;
    }
}
