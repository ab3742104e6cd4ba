package io.lhstore.lab.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What Linux has counted so far, for the host and for some processes. Times are in seconds.
 *
 * @param threads by their folders in /proc
 */
record Kernel(long nanos, Map<String, Double> host, Map<String, Task> processes, Map<Path, Task> threads) {
    private static final double TICK = 0.01;
    private static final List<String> CPU =
            List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");
    private static final Pattern DISK_THREADS = Pattern.compile(".*(log|write|read|bulk|rocksdb).*");
    private static final Task UNBORN = new Task("", 0, 0, 0);

    /** @param waited for a core */
    record Task(String name, double user, double system, double waited) {
        /** It may end meanwhile, and then counts for nothing. */
        static Task read(Path folder) {
            try {
                String stat = Files.readString(folder.resolve("stat"));
                String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
                return new Task(
                        stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')')),
                        Long.parseLong(fields[11]) * TICK,
                        Long.parseLong(fields[12]) * TICK,
                        Long.parseLong(Files.readString(folder.resolve("schedstat"))
                                        .split(" ", -1)[1])
                                / 1e9);
            } catch (IOException ended) {
                return UNBORN;
            }
        }

        Task since(Task before) {
            return name.isEmpty()
                    ? UNBORN
                    : new Task(name, user - before.user, system - before.system, waited - before.waited);
        }

        /** The same for all threads of a pool. */
        String kind() {
            return name.replaceAll("^lhstore-|[-#\\d\\s]+$", "");
        }
    }

    static Kernel read(Map<String, ProcessHandle> byKind) throws IOException {
        long nanos = System.nanoTime();
        Map<String, Double> host = new HashMap<>();
        List<String> ticks = rows("/proc/stat", "cpu ").getFirst();
        CPU.forEach(name -> host.put(name, Long.parseLong(ticks.get(CPU.indexOf(name) + 1)) * TICK));
        List<List<String>> tcp = rows("/proc/net/snmp", "Tcp:");
        for (String name : List.of("OutSegs", "RetransSegs")) {
            host.put(name, Double.valueOf(tcp.getLast().get(tcp.getFirst().indexOf(name))));
        }
        host.put(
                "pgpgout",
                Double.valueOf(rows("/proc/vmstat", "pgpgout").getFirst().getLast()));
        Map<String, Task> processes = new TreeMap<>();
        Map<Path, Task> threads = new HashMap<>();
        for (var process : byKind.entrySet()) {
            Path folder = Path.of("/proc/" + process.getValue().pid());
            Task whole = Task.read(folder);
            processes.put(process.getKey(), new Task(folder.toString(), whole.user, whole.system, 0));
            try (Stream<Path> tasks = Files.list(folder.resolve("task"))) {
                tasks.forEach(task -> threads.put(task, Task.read(task)));
            }
        }
        return new Kernel(nanos, host, processes, threads);
    }

    double secondsSince(Kernel before) {
        return (nanos - before.nanos) / 1e9;
    }

    List<Usage.Amount> amountsSince(Kernel before, String hostName) {
        List<Usage.Amount> amounts = new ArrayList<>();
        processes.forEach((kind, now) -> {
            Task used = now.since(before.processes.getOrDefault(kind, UNBORN));
            amounts.add(new Usage.Amount(
                    "us of CPU in " + kind, hostName + now.name, (long) (1e6 * (used.user + used.system))));
        });
        amounts.add(new Usage.Amount("us of CPU on all hosts", hostName, (long) (1e6 * busy(before))));
        amounts.add(
                new Usage.Amount("TCP segments, those within a host too", hostName, (long) grown(before, "OutSegs")));
        return amounts;
    }

    /** The figures that begin with "cores:" add up to all cores, less those that the host took. */
    Map<String, Double> figuresSince(Kernel before) {
        Map<String, Double> figures = new TreeMap<>();
        double diskCalls = 0;
        for (var thread : threads.entrySet()) {
            Task used = thread.getValue().since(before.threads.getOrDefault(thread.getKey(), UNBORN));
            figures.merge("thread " + used.kind() + ": cores", used.user + used.system, Double::sum);
            figures.merge("thread " + used.kind() + ": waits for a core", used.waited, Double::sum);
            figures.merge("threads that wait for a core", used.waited, Double::sum);
            diskCalls += DISK_THREADS.matcher(used.kind()).matches() ? used.system : 0;
        }
        double computing = processes.entrySet().stream()
                .mapToDouble(one -> one.getValue().since(before.processes.getOrDefault(one.getKey(), UNBORN)).user)
                .sum();
        figures.put("cores: computing", computing);
        figures.put("cores: sending and waking, in the kernel", grown(before, "system", "irq", "softirq") - diskCalls);
        figures.put("cores: other programs, such as a tunnel", grown(before, "user", "nice") - computing);
        figures.put("cores: calling or awaiting the disk", grown(before, "iowait") + diskCalls);
        figures.put("cores: idle", grown(before, "idle"));
        figures.put(Usage.STOLEN, grown(before, "steal"));
        figures.put(Usage.BUSY, busy(before));
        figures.put("TCP segments sent a second", grown(before, "OutSegs"));
        figures.put("TCP segments sent again a second", grown(before, "RetransSegs"));
        figures.put("MB written to disk a second", grown(before, "pgpgout") / 1000);
        figures.replaceAll((_, amount) -> amount / secondsSince(before));
        return figures;
    }

    private double busy(Kernel before) {
        return grown(before, "user", "nice", "system", "irq", "softirq");
    }

    private double grown(Kernel before, String... names) {
        return Stream.of(names)
                .mapToDouble(name -> host.getOrDefault(name, 0.0) - before.host.getOrDefault(name, 0.0))
                .sum();
    }

    private static List<List<String>> rows(String file, String prefix) throws IOException {
        return Files.readAllLines(Path.of(file)).stream()
                .filter(line -> line.startsWith(prefix))
                .map(line -> List.of(line.split(" +")))
                .toList();
    }
}
