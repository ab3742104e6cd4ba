package io.lhstore.client.driver;

import io.lhstore.transport.PacedLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;

/** One of the network threads that all stores in this JVM share. Each turn ends with a step of the engines that have events. */
final class ClientLoop extends PacedLoop {
    /** Waking a thread costs as much as several frames, so a few busy threads do better than one for every core. */
    static final int COUNT = count(Runtime.getRuntime().availableProcessors());

    private static final ThreadFactory THREADS = new DefaultThreadFactory("lhstore-client", true);
    private static final List<ClientLoop> ALL = new ArrayList<>();
    private static int last = -1;

    final Starts starts = new Starts();
    private final Queue<Runnable> steps = new ArrayDeque<>();

    private int engines;

    private ClientLoop() {
        super(THREADS);
    }

    private static int count(int cores) {
        return Math.max(Math.min(4, cores), cores * 3 / 5);
    }

    static synchronized ClientLoop assign() {
        last = (last + 1) % COUNT;
        if (last == ALL.size()) {
            ALL.add(new ClientLoop());
        }
        return ALL.get(last);
    }

    /** From any thread: an engine starts to use this loop, or with -1 stops. */
    void countEngines(int change) {
        execute(() -> engines += change);
    }

    @Override
    protected int clients() {
        return engines;
    }

    /** From any thread. */
    void atEndOfTurn(Runnable step) {
        if (inEventLoop()) {
            beginTurn();
            steps.add(step);
        } else {
            execute(() -> atEndOfTurn(step));
        }
    }

    @Override
    protected void endTurn() {
        starts.beginTurn(step -> safeExecute(step));
        for (int due = steps.size(); due > 0; due--) {
            safeExecute(steps.remove());
        }
        if (!steps.isEmpty() || starts.areWanted()) {
            execute(this::beginTurn);
        }
    }
}
