package io.lhstore.cli.admin;

import com.google.protobuf.ByteString;
import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Table;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Observers;
import io.lhstore.client.Store;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lhstore observers}. */
@Command(
        name = "observers",
        description = "Show each observer's backlog, its age, its rate and its failing keys.",
        subcommands = {SweepCommands.Backfill.class, ParkedCommand.class},
        footer = {"  lhstore observers", "  lhstore observers --drop links", "  lhstore observers backfill links"})
public final class ObserversCommand implements Callable<Integer> {
    private static final long SAMPLE_MILLIS = 1000;

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--drop", paramLabel = "NAME", description = "First remove this observer and its notifications.")
    @Nullable
    String drop;

    @Override
    public Integer call() throws InterruptedException {
        try (Store store = cluster.connect()) {
            if (drop != null) {
                if (store.observers().definitions().stream()
                        .noneMatch(defined -> defined.name().equals(drop))) {
                    throw new BadInputException("no observer is named " + drop);
                }
                store.observers().drop(drop);
            }
            long began = System.nanoTime();
            List<Observers.Status> before = store.observers().status();
            if (before.isEmpty()) {
                System.out.println("no observer is defined");
                return Exit.DONE;
            }
            Thread.sleep(SAMPLE_MILLIS);
            double seconds = (System.nanoTime() - began) / 1e9;
            List<Observers.Status> after = store.observers().status();
            printObservers(before, after, seconds);
            printFailures(after);
        }
        return Exit.DONE;
    }

    private static void printObservers(List<Observers.Status> before, List<Observers.Status> after, double seconds) {
        Table table = new Table("OBSERVER", "COLUMNS", "BACKLOG", "AGE", "RUNS/S", "RUNS", "WORKERS", "FAILING");
        for (Observers.Status status : after) {
            String name = status.definition().name();
            long earlierRuns = before.stream()
                    .filter(earlier -> earlier.definition().name().equals(name))
                    .mapToLong(Observers.Status::runs)
                    .sum();
            table.add(
                    name,
                    columns(status.definition()),
                    status.backlog(),
                    "%.1fs".formatted(status.age().toMillis() / 1000.0),
                    Math.round(Math.max(0, status.runs() - earlierRuns) / seconds),
                    status.runs(),
                    status.workers(),
                    status.failing());
        }
        table.print();
    }

    private static Object columns(Observers.Definition observer) {
        String in =
                observer.table().wire().map(table -> " in " + table.getName()).orElse("");
        ByteString rest = ByteString.copyFromUtf8(observer.withRecipes() ? "* (with recipes)" : "*" + in);
        return observer.columnPrefix()
                .<Object>map(prefix -> ByteString.copyFrom(prefix).concat(rest).toByteArray())
                .orElse("(triggers only)" + in);
    }

    private static void printFailures(List<Observers.Status> observers) {
        if (observers.stream().allMatch(status -> status.failures().isEmpty())) {
            return;
        }
        Table table = new Table("OBSERVER", "ROW", "COLUMN", "FAILURES", "LAST ERROR");
        for (Observers.Status status : observers) {
            for (Observers.Failure failure : status.failures()) {
                table.add(
                        status.definition().name(),
                        failure.key().row(),
                        failure.key().column(),
                        failure.count(),
                        failure.message());
            }
        }
        System.out.println();
        table.print();
    }
}
