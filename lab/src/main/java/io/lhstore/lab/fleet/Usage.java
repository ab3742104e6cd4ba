package io.lhstore.lab.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What some processes and their hosts have used. */
record Usage(List<Amount> amounts) {
    private static final int MICROS_A_TICK = 10_000;

    /** @param source tells apart the processes or hosts, since several parts may share one and must count it once */
    record Amount(String what, String source, long amount) {}

    /** Waits through the calm part of the run, and returns what was used in it. */
    static Usage whileCalm(Timetable times, String host, Map<String, ProcessHandle> processes)
            throws IOException, InterruptedException {
        times.await(times.calmBegins());
        List<Amount> before = read(host, processes);
        times.await(times.calmEnds());
        List<Amount> after = read(host, processes);
        return new Usage(IntStream.range(0, after.size())
                .mapToObj(i ->
                        new Amount(after.get(i).what, after.get(i).source, after.get(i).amount - before.get(i).amount))
                .toList());
    }

    static Map<String, Long> totals(List<Usage> all) {
        Map<String, Long> totals = new TreeMap<>();
        Set<List<String>> counted = new HashSet<>();
        all.stream()
                .flatMap(usage -> usage.amounts.stream())
                .filter(amount -> counted.add(List.of(amount.what, amount.source)))
                .forEach(amount -> totals.merge(amount.what, amount.amount, Long::sum));
        return totals;
    }

    private static List<Amount> read(String host, Map<String, ProcessHandle> processes) throws IOException {
        List<Amount> amounts = new ArrayList<>();
        processes.forEach((kind, process) -> amounts.add(new Amount(
                "us of CPU in " + kind,
                host + "/" + process.pid(),
                process.info()
                                .totalCpuDuration()
                                .orElseThrow(() -> new IllegalStateException("one of the " + kind + " has ended"))
                                .toNanos()
                        / 1000)));
        amounts.add(new Amount("us of CPU on all hosts", host, busyTicks() * MICROS_A_TICK));
        amounts.add(new Amount("TCP segments, those within a host too", host, segmentsSent()));
        return amounts;
    }

    private static long busyTicks() throws IOException {
        List<String> ticks = rows("/proc/stat", "cpu ").getFirst();
        // User, nice, system, and both kinds of interrupt.
        return IntStream.of(1, 2, 3, 6, 7)
                .mapToLong(i -> Long.parseLong(ticks.get(i)))
                .sum();
    }

    private static long segmentsSent() throws IOException {
        List<List<String>> tcp = rows("/proc/net/snmp", "Tcp:");
        return Long.parseLong(tcp.getLast().get(tcp.getFirst().indexOf("OutSegs")));
    }

    private static List<List<String>> rows(String file, String prefix) throws IOException {
        return Files.readAllLines(Path.of(file)).stream()
                .filter(line -> line.startsWith(prefix))
                .map(line -> List.of(line.split(" +")))
                .toList();
    }
}
