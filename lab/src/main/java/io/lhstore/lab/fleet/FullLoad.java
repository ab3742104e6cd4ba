package io.lhstore.lab.fleet;

import io.lhstore.bench.Folders;
import io.lhstore.lab.score.Scorecard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code bin/lab full-load}. The last machine conducts, and has the scorecard. */
@Command(
        name = "full-load",
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Stale clients wake into a steady crawl, with splits under locks, dying workers, an oracle failover"
                        + " and a lost machine. It runs on one machine or on many, with no TLS.")
public final class FullLoad implements Callable<Integer> {
    @Mixin
    private Fleet fleet = new Fleet();

    @Mixin
    private Load load = new Load();

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    private interface Part {
        void play(Notes notes) throws Exception;
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        List<Integer> mine = checked();
        var score = new Scorecard(spec.commandLine().getOut());
        Path folder = Files.createTempDirectory(fleet.parent, "lhstore-full-load-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(folder)));

        ExecutorService threads =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
        List<Part> parts = new ArrayList<>();
        for (int machine : mine) {
            if (machine < fleet.nodes()) {
                parts.add(notes ->
                        new Server(fleet, load, machine, score).play(notes, folder.resolve("node-" + machine)));
            } else {
                parts.add(new Workers(fleet, load, machine, score)::play);
            }
        }
        boolean conducts = mine.contains(fleet.size() - 1);
        if (conducts) {
            parts.add(notes -> new Conductor(fleet, load, score).play(notes, threads));
        }
        playAll(parts, threads);
        return conducts ? score.finish() : 0;
    }

    private List<Integer> checked() {
        try {
            if (load.seconds < Timetable.LEAST_SECONDS || load.surgeSeconds < 1 || load.warmUp < 1) {
                throw new IllegalArgumentException(
                        "--seconds must be " + Timetable.LEAST_SECONDS + " or more, and the other times 1 or more");
            }
            var _ = load.data();
            return fleet.mine();
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }

    /** Ends at the first failure, since the other parts would wait for that one for ever. */
    private void playAll(List<Part> parts, ExecutorService threads) throws InterruptedException, ExecutionException {
        var ends = new ExecutorCompletionService<Part>(threads);
        for (Part part : parts) {
            var _ = ends.submit(() -> {
                try (var notes = new Notes(fleet.client())) {
                    part.play(notes);
                }
                return part;
            });
        }
        for (int ended = 0; ended < parts.size(); ended++) {
            ends.take().get();
        }
    }

    private static void cleanUp(Path folder) {
        List<ProcessHandle> started = ProcessHandle.current().children().toList();
        started.forEach(ProcessHandle::destroyForcibly);
        started.forEach(process -> process.onExit().join());
        Folders.delete(folder);
    }
}
