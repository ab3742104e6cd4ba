package io.lhstore.simulator.world;

import java.util.ArrayDeque;
import java.util.Deque;

/** A process's one thread: it takes its inputs in batches, flushes after each, ticks, and can be paused or ended. */
public final class Loop {
    private final World world;
    private final Dice dice;
    private final Latency gathering;
    private final Runnable flush;
    private final Deque<Runnable> inputs = new ArrayDeque<>();
    private boolean scheduled;
    private boolean tickWaiting;
    private int pauses;
    private boolean ended;

    public Loop(World world, Dice dice, Latency gathering, Runnable flush) {
        this.world = world;
        this.dice = dice;
        this.gathering = gathering;
        this.flush = flush;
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

    public void submit(Runnable input) {
        if (!ended) {
            inputs.add(input);
            wake();
        }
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
        if (!scheduled && pauses == 0) {
            scheduled = true;
            world.after(gathering.draw(dice), () -> {
                scheduled = false;
                drain();
            });
        }
    }

    private void drain() {
        if (pauses > 0 || inputs.isEmpty()) {
            return;
        }
        while (!inputs.isEmpty()) {
            inputs.remove().run();
        }
        if (!ended) {
            flush.run();
        }
    }
}
