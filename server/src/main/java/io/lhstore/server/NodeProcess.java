package io.lhstore.server;

import io.lhstore.server.os.LoopCores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One node of a local cluster, known only by its folder, so that any later command can find it. Needs Linux. */
final class NodeProcess {
    /** The file beside the nodes' folders through which they divide their cores. */
    static final String CORES = "cores";

    private static final Duration START_PATIENCE = Duration.ofMinutes(5);
    private static final Duration EXIT_PATIENCE = Duration.ofMinutes(1);

    /**
     * How a node is started, every time.
     *
     * @param loops 0 leaves their number to the node
     * @param cpus for {@code taskset}, or empty
     */
    record Launch(
            String listen,
            String advertise,
            long memory,
            int loops,
            List<String> arguments,
            List<String> jvmOptions,
            String cpus) {}

    private final Path folder;

    NodeProcess(Path folder) {
        this.folder = folder;
    }

    Path data() {
        return folder.resolve("data");
    }

    Path log() {
        return folder.resolve("log");
    }

    /** Empty if the node is not running. An old id may belong to another program by now, so its arguments count too. */
    Optional<ProcessHandle> running() {
        return recorded()
                .filter(process -> read(proc(process).resolve("cmdline")).contains("\0" + data() + "\0"));
    }

    /** Returns at once, with the wait until the node listens. An {@code optional} one may prove to be removed. */
    Runnable start(Launch launch, List<String> moreArguments, Map<String, String> environment, boolean optional) {
        recorded()
                .filter(process -> read(proc(process).resolve("cmdline")).isEmpty())
                .ifPresent(this::awaitExit);
        List<String> arguments = new ArrayList<>(List.of("--data", data().toString()));
        arguments.addAll(List.of("--listen", launch.listen(), "--advertise", launch.advertise()));
        arguments.addAll(List.of("--memory", Long.toString(launch.memory())));
        arguments.addAll(List.of("--machine", folder.getFileName().toString()));
        if (launch.loops() > 0) {
            arguments.addAll(List.of("--loops", Integer.toString(launch.loops())));
        }
        arguments.addAll(moreArguments);
        arguments.addAll(launch.arguments());
        List<String> jvmOptions = new ArrayList<>(launch.jvmOptions());
        if (launch.cpus().isEmpty()) {
            jvmOptions.add("-D" + LoopCores.CLAIMS + "=" + folder.resolveSibling(CORES));
        }
        ProcessBuilder builder = NodeJvm.process(
                        new MemoryBudget(launch.memory()).withinMachine(), jvmOptions, arguments)
                .redirectInput(Redirect.from(Path.of("/dev/null").toFile()))
                .redirectOutput(Redirect.appendTo(log().toFile()));
        if (!launch.cpus().isEmpty()) {
            builder.command().addAll(0, List.of("taskset", "--cpu-list", launch.cpus()));
        }
        builder.environment().putAll(environment);
        // In a session of its own, a node outlives the terminal that started it.
        builder.command().addFirst("setsid");
        try {
            Files.createDirectories(folder);
            int earlier = read(log()).length();
            Process process = builder.start();
            Files.writeString(folder.resolve("pid"), process.pid() + "\n");
            return () -> awaitListening(process, earlier, optional);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void awaitListening(Process process, int earlierLog, boolean optional) {
        BooleanSupplier listens = () -> read(log()).indexOf(NodeServer.LISTENING, earlierLog) >= 0;
        await("start", START_PATIENCE, () -> !process.isAlive() || listens.getAsBoolean());
        if (!listens.getAsBoolean()) {
            String cause = read(log())
                    .substring(earlierLog)
                    .lines()
                    .filter(line -> line.startsWith("lhstore: ") || line.contains(" ERROR "))
                    .findFirst()
                    .map(line -> line.replaceFirst("^lhstore: ", ""))
                    .orElse("see " + log());
            if (optional && cause.contains("was removed from its cluster")) {
                return;
            }
            throw new IllegalStateException(folder.getFileName() + " did not start: " + cause);
        }
    }

    /** Returns once its port and folder are free. */
    void end(Consumer<ProcessHandle> signal) {
        running().ifPresent(process -> {
            signal.accept(process);
            awaitExit(process);
        });
    }

    void signal(String name) {
        long pid = running()
                .orElseThrow(() -> new IllegalStateException(folder.getFileName() + " is not running"))
                .pid();
        try {
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Its other threads run on until the one that takes the signal has got a core. */
    void pause() {
        signal("STOP");
        await(
                "pause",
                EXIT_PATIENCE,
                () -> running()
                        .map(process -> read(proc(process).resolve("status")).contains("State:\tT"))
                        .orElse(true));
    }

    /** A zombie that nobody collects counts as gone, but only once its last other thread has let go of its files. */
    private void awaitExit(ProcessHandle process) {
        await("stop", EXIT_PATIENCE, () -> {
            String status = read(proc(process).resolve("status"));
            return status.isEmpty() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
        });
    }

    private Optional<ProcessHandle> recorded() {
        return Stream.of(read(folder.resolve("pid")).strip())
                .filter(pid -> pid.matches("[0-9]{1,9}"))
                .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
                .findFirst();
    }

    private void await(String verb, Duration patience, BooleanSupplier done) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (!done.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException(folder.getFileName() + " did not " + verb + " in time: see " + log());
            }
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
    }

    private static Path proc(ProcessHandle process) {
        return Path.of("/proc", Long.toString(process.pid()));
    }

    /** Empty if the file is gone, as those of a process are at any moment. */
    private static String read(Path file) {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return "";
        }
    }
}
