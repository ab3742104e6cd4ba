package io.lhstore.bench.load;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The CPU time, in nanoseconds, of some processes on this machine and of their children as they are at creation. */
public final class ProcessCpu implements LongSupplier {
    private final List<ProcessHandle> processes;

    public ProcessCpu(List<Long> pids) {
        processes = pids.stream()
                .map(pid -> ProcessHandle.of(pid)
                        .orElseThrow(() -> new IllegalArgumentException("there is no process " + pid)))
                .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
                .toList();
    }

    @Override
    public long getAsLong() {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
                .sum();
    }
}
