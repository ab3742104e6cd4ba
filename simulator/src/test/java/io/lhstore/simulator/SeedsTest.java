package io.lhstore.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Counter;
import io.lhstore.simulator.Simulation.Result;
import io.lhstore.simulator.aimed.AimedRuns;
import io.lhstore.simulator.cluster.Fault;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.cluster.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedsTest {
    private static final int SEEDS = 300;

    @Test
    void theFirstSeedsPassAndReachEveryRarePath() {
        Campaign campaign = passing(0, SEEDS);

        Stream<String> paths = Stream.of(
                        // Too rare for these seeds: SplitFaultsTest scripts one, and the aimed seeds reach the other.
                        names("node ", Counter.values())
                                .filter(name ->
                                        !name.endsWith("splits_over_tombstone") && !name.endsWith("forwards_withheld"))
                                // These seeds have no tables. Those with ordered ones must reach it.
                                .filter(name -> !name.endsWith("ordered_scans")),
                        names("fault ", Fault.values()),
                        names("ambush at ", Step.values()),
                        Stream.of(
                                "runs without faults",
                                "old versions and markers collected",
                                "unflushed row writes lost",
                                "failed log writes",
                                "damage detected",
                                "nodes added",
                                "told of disk_full",
                                "told of disk_stuck",
                                "told of flapping",
                                "told of slow_network",
                                "removed nodes that stopped",
                                "client commits cut short",
                                "client CommitUnknownException",
                                "client settled as committed true",
                                "client settled as committed false"))
                .flatMap(names -> names);
        assertThat(paths.filter(path -> campaign.totals().getOrDefault(path, 0L) == 0))
                .as("paths that no seed took")
                .isEmpty();
    }

    @Test
    void theFirstMixedSeedsPass() {
        assertThat(passing(Simulation.FIRST_MIXED_SEED, 40).totals())
                .containsKeys("runs with unequal numbers of loops", "times checked", "calls forbidden");
    }

    @Test
    void theFirstSeedsWithTablesPass() {
        assertThat(passing(Simulation.FIRST_TABLED_SEED, 12).totals())
                .containsKeys(
                        "transactions in tables",
                        "transactions refused a dropped table",
                        "additions refused a dropped table",
                        "snapshots refused a table that was made again",
                        "dropped tables found empty");
    }

    @Test
    void theFirstSeedsWithOrderedTablesPass() {
        assertThat(passing(Simulation.FIRST_ORDERED_SEED, 4).totals())
                .containsKeys("keys scanned in order", "counts checked")
                .hasEntrySatisfying(
                        "node ordered_scans", scans -> assertThat(scans).isPositive());
    }

    @Test
    void theFirstAimedSeedsPass() {
        assertThat(passing(AimedRuns.FIRST_SEED, 150).totals())
                .containsKeys(
                        "zones lost during a move",
                        "refills over a slow link",
                        "mends over a slow link",
                        "times checked")
                .hasEntrySatisfying(
                        "node forwards_withheld", count -> assertThat(count).isPositive());
    }

    @Test
    void theFirstSeedsWithASecondFailurePass() {
        assertThat(passing(AimedRuns.FIRST_SECOND_FAILURE_SEED, 24).totals())
                .containsKeys("node releases", "survivors rolled back", "survivors emptied", "survivors twinned");
    }

    @Test
    void theFirstSeedsWithAnOldMinorityPass() {
        assertThat(passing(AimedRuns.FIRST_OLD_MINORITY_SEED, 16).totals())
                .containsKey("old disks of two of the control group");
    }

    private static Campaign passing(long first, int seeds) {
        List<String> failures = new ArrayList<>();
        Campaign campaign = new Campaign(seeds, failures::add);
        campaign.run(first, seeds, Math.min(8, Runtime.getRuntime().availableProcessors()));
        assertThat(failures).isEmpty();
        return campaign;
    }

    private static Stream<String> names(String prefix, Enum<?>[] values) {
        return Stream.of(values).map(value -> prefix + value.name().toLowerCase(Locale.ROOT));
    }

    @Test
    void everySeedThatEverFailedPasses() throws IOException {
        List<Result> results = Files.readAllLines(Path.of("src/test/resources/failed-seeds.txt")).stream()
                .filter(line -> !line.startsWith("#"))
                .flatMap(line -> Stream.of(line.split(" ")))
                .parallel()
                .map(seed -> Simulation.run(Long.parseLong(seed), null))
                .toList();
        assertThat(results)
                .isNotEmpty()
                .allSatisfy(result -> assertThat(result.failure())
                        .as("seed %d", result.seed())
                        .isNull());
    }

    @Test
    void aSeedRunsTheSameWayTwice() {
        LongStream.range(0, 30)
                .parallel()
                .forEach(seed -> assertThat(Simulation.run(seed, null)).isEqualTo(Simulation.run(seed, null)));
    }

    @ParameterizedTest
    @ValueSource(longs = {4, 7})
    void anotherJvmReplaysASeedLineForLine(long seed) throws IOException, InterruptedException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        // Other identity hashes, so that an order which depends on them shows.
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:hashCode=3",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "replay",
                        String.valueOf(seed))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        List<String> here = new ArrayList<>();
        Result traced = Simulation.run(seed, here::add);
        List<String> there = new String(other.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .filter(line -> line.startsWith(" "))
                .toList();

        assertThat(other.waitFor()).isZero();
        assertThat(there).hasSizeGreaterThan(1000).hasSameSizeAs(here);
        for (int line = 0; line < here.size(); line++) {
            assertThat(there.get(line)).isEqualTo(here.get(line));
        }
        assertThat(traced).as("tracing changes nothing").isEqualTo(Simulation.run(seed, null));
    }

    @Test
    void theLargeScenarioPassesWithFiftyNodes() {
        assertThat(Simulation.run(0, dice -> Scenario.large(50), null).failure())
                .isNull();
    }
}
