package io.lhstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.protocol.Parked;
import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lhstore observers parked}. */
@Command(
        name = "parked",
        description =
                "List the notifications that a recovery has parked, since they may have had their runs. Or settle them.",
        footer = {
            "  lhstore observers parked > parked.tsv",
            "  lhstore observers parked links --run",
            "  lhstore observers parked billing --drop"
        })
public final class ParkedCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", arity = "0..1", description = "Only this observer's.")
    @Nullable
    String name;

    @ArgGroup
    @Nullable
    Choice choice;

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    static final class Choice {
        @Option(names = "--run", description = "Make them pending again. A change may then be handled twice.")
        boolean run;

        @Option(names = "--drop", description = "Drop them. A change may then never be handled.")
        boolean drop;
    }

    /** For the end of a recovery. It also removes the places for parking that have stayed empty. */
    public static void report(Observers observers) {
        observers.parked().forEach((observer, count) -> {
            if (count == 0) {
                observers.dropParked(observer);
            } else {
                System.out.printf(
                        "%,d notifications of %s are parked, since they may have had their runs: list them with"
                                + " `lhstore observers parked`, and then add --run or --drop%n",
                        count, observer);
            }
        });
    }

    @Override
    public Integer call() throws IOException {
        try (Store store = cluster.connect()) {
            if (name != null
                    && store.observers().definitions().stream()
                            .noneMatch(defined -> defined.name().equals(name) && !Parked.isName(name))) {
                throw new BadInputException("no observer is named " + name);
            }
            SortedMap<String, Long> counts = store.observers().parked();
            counts.keySet().removeIf(observer -> name != null && !observer.equals(name));
            if (counts.values().stream().allMatch(count -> count == 0)) {
                System.err.println("no notification is parked");
            } else if (choice == null) {
                list(store, counts);
            }
            if (choice != null) {
                boolean run = choice.run;
                counts.forEach((observer, count) -> settle(store.observers(), observer, count, run));
            }
        }
        return Exit.DONE;
    }

    private static void settle(Observers observers, String observer, long count, boolean run) {
        if (run) {
            observers.unpark(observer, _ -> true);
        } else {
            observers.dropParked(observer);
        }
        System.out.printf("%,d notifications of %s are %s%n", count, observer, run ? "pending again" : "dropped");
    }

    private static void list(Store store, Map<String, Long> counts) throws IOException {
        try (Snapshot now = store.snapshot();
                Stdout out = new Stdout()) {
            for (Iterator<Observers.Notification> all =
                            store.observers().pending(now).iterator();
                    all.hasNext(); ) {
                Observers.Notification next = all.next();
                String observer = Parked.origin(next.observer());
                if (Parked.isName(next.observer()) && counts.containsKey(observer)) {
                    out.fields(
                            observer.getBytes(UTF_8),
                            next.key().row(),
                            next.key().column());
                }
            }
        }
    }
}
