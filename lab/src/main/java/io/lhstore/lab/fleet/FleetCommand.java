package io.lhstore.lab.fleet;

import io.lhstore.bench.Folders;
import io.lhstore.lab.floor.Floor;
import io.lhstore.lab.score.Scorecard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that every machine runs, to play its own part. The last machine also conducts, and has the scorecard. */
abstract class FleetCommand implements Callable<Integer> {
    @Mixin
    Fleet fleet = new Fleet();

    @Mixin
    Load load = new Load();

    @Option(
            names = "--turns",
            split = ",",
            paramLabel = "TURN",
            converter = Turn.Parser.class,
            description = "In place of the usual ones: store:RATE[:paused], floor:RATE[:paused][:gapMILLIS] or rest.")
    private List<Turn> turns = List.of();

    @Option(
            names = "--not-before",
            paramLabel = "TIME",
            description = "For the first turn, so that another build's cluster can take its turns in this one's rests.")
    Instant notBefore = Instant.EPOCH;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    private interface Part {
        void play(Notes notes) throws Exception;
    }

    abstract List<Turn> usualTurns();

    final List<Turn> turns() {
        return turns.isEmpty() ? usualTurns() : turns;
    }

    /** Throws {@link IllegalArgumentException} for its own bad options. */
    abstract void check();

    /** The node has been started. */
    abstract void serve(Server server, Notes notes) throws Exception;

    /** The data is loaded, and the closed loop is over. */
    abstract void work(Workers workers) throws Exception;

    /** The same holds here. */
    abstract void conduct(Conductor conductor, ExecutorService beside) throws Exception;

    @Override
    public final Integer call() throws IOException, InterruptedException, ExecutionException {
        List<Integer> mine = checked();
        var score = new Scorecard(spec.commandLine().getOut());
        Path folder = Files.createTempDirectory(fleet.parent, "lhstore-fleet-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(folder)));

        ExecutorService threads =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
        List<Part> parts = new ArrayList<>();
        for (int machine : mine) {
            var floor = new Floor(fleet.floor(), machine, folder);
            if (machine < fleet.nodes()) {
                parts.add(notes -> {
                    var server = new Server(fleet, machine, floor, folder.resolve("node-" + machine), score);
                    serve(server, notes);
                    server.linger(notes);
                });
            } else {
                parts.add(notes -> {
                    try (var workers = new Workers(fleet, load, machine, floor, notes, score)) {
                        work(workers);
                    }
                });
            }
        }
        boolean conducts = mine.contains(fleet.size() - 1);
        if (conducts) {
            parts.add(notes -> {
                try (var conductor = new Conductor(fleet, load, notes, score)) {
                    conduct(conductor, threads);
                }
                notes.post(Notes.END, 0, true);
            });
        }
        playAll(parts, threads);
        return conducts ? score.finish() : 0;
    }

    private List<Integer> checked() {
        try {
            load.check();
            check();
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
