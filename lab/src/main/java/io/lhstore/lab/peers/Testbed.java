package io.lhstore.lab.peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** Where one deployment lives: a folder, some ports, and the cores that all its processes are pinned to. */
final class Testbed {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(100);

    private final Path folder;
    private final String cores;
    private final int firstPort;
    private final List<String> prefix;
    private final List<Process> servers = new CopyOnWriteArrayList<>();

    /** {@code prefix} goes before each command. */
    Testbed(Path folder, String cores, int firstPort, List<String> prefix) {
        this.prefix = prefix;
        this.folder = folder;
        this.cores = cores;
        this.firstPort = firstPort;
    }

    Path folder() {
        return folder;
    }

    int port(int index) {
        return firstPort + index;
    }

    /** Runs a command to its end. Its arguments are turned into strings. */
    void run(List<?> command) {
        if (spawn(command, Map.of()).onExit().join().exitValue() != 0) {
            throw new IllegalStateException(command + " failed:\n" + log());
        }
    }

    void startServer(List<?> command, Map<String, String> environment) {
        servers.add(spawn(command, environment));
    }

    List<Long> serverPids() {
        return servers.stream().map(Process::pid).toList();
    }

    /** Sends the servers a signal, and waits for them to end. */
    void stopServers(String signal) {
        servers.stream()
                .filter(Process::isAlive)
                .forEach(server -> run(List.of("sh", "-c", "kill -" + signal + " " + server.pid())));
        servers.forEach(server -> server.onExit().join());
    }

    /** Repeats a call to a server that is starting until it works. */
    <T> T await(Callable<T> probe) {
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        while (true) {
            try {
                return probe.call();
            } catch (Exception e) {
                if (Instant.now().isAfter(deadline) || !servers.stream().allMatch(Process::isAlive)) {
                    throw new IllegalStateException("the servers did not start:\n" + log(), e);
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    private Process spawn(List<?> command, Map<String, String> environment) {
        List<String> line = new ArrayList<>(prefix);
        line.addAll(List.of("taskset", "--cpu-list", cores));
        command.forEach(word -> line.add(word.toString()));
        var builder = new ProcessBuilder(line)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(folder.resolve("log").toFile()));
        builder.environment().putAll(environment);
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String log() {
        try {
            List<String> lines = Files.readAllLines(folder.resolve("log"));
            return String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
