package io.lhstore.cli.shared;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.lhstore.cli.text.Escapes;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.protocol.RecipeKeys;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Which keys a sweep acts on, and how its command waits for it. */
public final class SweepOptions {
    private static final long REPORT_NANOS = Duration.ofSeconds(2).toNanos();

    @Option(
            names = "--row-prefix",
            paramLabel = "P",
            converter = Prefix.class,
            description = "Only rows that start so.")
    String rowPrefix = "";

    @Option(
            names = "--column-prefix",
            paramLabel = "P",
            converter = Prefix.class,
            description = "Only columns that start so.")
    String columnPrefix = "";

    @Mixin
    public final TableOption table = new TableOption();

    @Option(names = "--with-recipes", description = "Also the keys of indexes, queues and combiners.")
    boolean withRecipes;

    @Option(names = "--dry-run", description = "Only count the keys, and change nothing.")
    public boolean dryRun;

    private long reportedAt;
    private long earlierId;

    /** A shell variable that is not set must not widen a deletion. */
    static final class Prefix implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            if (text.isEmpty()) {
                throw new TypeConversionException("an empty prefix matches everything: leave the option out for that");
            }
            return text;
        }
    }

    /** Whether any option is given that only a sweep takes. */
    public boolean isGiven() {
        return dryRun || withRecipes || hasPrefix();
    }

    public boolean hasPrefix() {
        return !rowPrefix.isEmpty() || !columnPrefix.isEmpty();
    }

    public Sweep.Task narrow(Sweep.Task all, Admin admin) {
        Sweep.Task task = all.table(table.in(admin));
        Sweep.Task ofRows = rowPrefix.isEmpty() ? task : task.rowPrefix(rowPrefix);
        Sweep.Task narrowed = columnPrefix.isEmpty() ? ofRows : ofRows.columnPrefix(columnPrefix);
        Sweep.Task chosen = withRecipes ? narrowed.withRecipes() : narrowed;
        return dryRun ? chosen.dryRun() : chosen;
    }

    /** Says which keys a sweep has not acted on although they match, if there are any. */
    public static Optional<String> recipesLeft(Sweep sweep) {
        List<String> recipes = sweep.recipesLeft();
        if (recipes.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(("sweep %d leaves alone the rows that are named as an index's, queue's or combiner's: %s%s."
                        + " To include them, give one of those as --row-prefix, or add --with-recipes")
                .formatted(
                        sweep.id(),
                        recipes.stream()
                                .map(recipe -> Escapes.escape(recipe.getBytes(UTF_8)))
                                .collect(joining(", ")),
                        recipes.size() < RecipeKeys.MOST_NAMED ? "" : " and maybe more"));
    }

    /** Starts the sweep, and waits for its end. The verbs say what it would do to the keys, or has done. */
    public int run(Admin admin, Sweep.Task task, String verb, String pastTense) {
        long began = System.nanoTime();
        reportedAt = began;
        Sweeps sweeps = admin.sweeps();
        Sweep started = sweeps.start(narrow(task, admin), this::reportEarlier);
        Sweep done = sweeps.await(started.id(), this::report);
        long keys = done.keys();
        System.out.printf(
                "%s %s%,d %s%s%n",
                dryRun ? "would " + verb : pastTense,
                done.undercounted() ? "at least " : "",
                keys,
                keys == 1 ? "key" : "keys",
                dryRun ? "" : " in %.1f s".formatted((System.nanoTime() - began) / 1e9));
        recipesLeft(done).ifPresent(System.err::println);
        return Exit.DONE;
    }

    private void reportEarlier(Sweep earlier) {
        if (earlier.id() != earlierId) {
            earlierId = earlier.id();
            System.err.printf(
                    "sweep %d does the same, but began earlier, so another will follow it for the keys that were"
                            + " written in between. To wait for it alone, interrupt this and run `lhstore sweeps --wait %d`%n",
                    earlierId, earlierId);
        }
        report(earlier);
    }

    private void report(Sweep sweep) {
        if (System.nanoTime() - reportedAt >= REPORT_NANOS) {
            reportedAt = System.nanoTime();
            System.err.printf("sweep %d: %d%% done, %,d keys ...%n", sweep.id(), sweep.percent(), sweep.keys());
        }
    }
}
