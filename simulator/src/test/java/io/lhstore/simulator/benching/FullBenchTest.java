package io.lhstore.simulator.benching;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.simulator.script.BenchScript;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica on a full disk is benched if it has no room for what it has missed, and only then. */
class FullBenchTest extends BenchScript {
    private final String value = new Random(1)
            .ints(30_000, '!', '~')
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();

    /** Of sixteen buckets, any one alone would fit. */
    @ParameterizedTest(name = "{0} buckets")
    @ValueSource(ints = {1, 16})
    void theOthersRestartBesideIt(int buckets) {
        assertRestartsServeBeside(missRows(48, buckets), buckets);
    }

    /** A simulated disk takes more than is free. A real one stops the buckets when another node restarts. */
    @KnownIssue("the benched buckets")
    void oneThatMissedLittleOfEachOfManyBucketsIsBenched() {
        Host full = missRows(64, 64);
        long benched = IntStream.range(0, 64)
                .filter(bucket -> configuration(bucket).hasBench())
                .count();
        full.disk().log().setFull(false);

        assertThat(benched).as("the benched buckets").isPositive();
    }

    @KnownIssue("a majority serves")
    void theOthersRestartBesideItWhenASecondDiskIsFull() {
        Host full = missRows(48, 1);
        others().getFirst().disk().log().setFull(true);
        seconds(20);
        restart(List.of(others().getLast()));

        try {
            var read = read(client(), "k/");
            assertThat(world.runUntil(read::isDone, 20 * SECOND))
                    .as("a majority serves")
                    .isTrue();
        } finally {
            full.disk().log().setFull(false);
        }
    }

    /** On real disks, the oracle then stops when another node restarts. */
    @KnownIssue("the oracle has benched it")
    void theOracleBenchesOneWithNoByteLeft() {
        start(3, 1);
        var log = cluster.host(3).disk().log();
        log.setFreeBytes(0);
        seconds(3);
        put("k/", value);
        seconds(30);
        boolean benched = configuration(Groups.ORACLE).hasBench();
        log.setFull(false);

        assertThat(benched).as("the oracle has benched it").isTrue();
    }

    private void assertRestartsServeBeside(Host full, int buckets) {
        for (Host host : others()) {
            restart(List.of(host));
            seconds(3);
        }

        var written = write(someone, "v", keys(buckets, buckets));
        boolean served = world.runUntil(written::isDone, 20 * SECOND);
        full.disk().log().setFull(false);
        await(written);
        assertThat(served).as("a majority serves").isTrue();
        eventually("the bench ends", () -> !configuration(buckets - 1).hasBench());
    }

    @Test
    void aStoppingNodeDoesNotWaitForThatBenchToEnd() {
        Host full = missRows(48, 1);
        long began = world.now();
        stop(others().getFirst());
        long took = world.now() - began;
        others().getFirst().start();
        full.disk().log().setFull(false);

        assertThat(took).isLessThan(3 * SECOND);
    }

    /** Eight rows take most of its room. */
    @ParameterizedTest(name = "{0} rows")
    @ValueSource(ints = {3, 8})
    void oneThatHasRoomStandsInForADeadNode(int rows) {
        Host full = missRows(rows, 1);
        others().getFirst().kill();

        assertAMajorityServesWithout(others().getFirst());
        full.disk().log().setFull(false);
    }

    @Test
    void oneThatHasRoomEndsItsBenchBesideASecondFullDisk() {
        Host full = bench(missRows(3, 1));
        Host second = others().getFirst();
        second.disk().log().setFull(true);
        seconds(3);
        full.start();
        seconds(20);
        second.kill();

        assertAMajorityServesWithout(second);
        full.disk().log().setFull(false);
        second.disk().log().setFull(false);
    }

    private Host missRows(int rows, int buckets) {
        controlNodes = 3;
        settings = settings.with(Setting.BATCH_BYTES, 32 << 10);
        start(3, buckets);
        put("k/", "kept");
        Host full = cluster.host(6);
        full.disk().log().setFull(true);
        seconds(3);
        List.of(keys(rows, buckets)).forEach(key -> put(key, value));
        seconds(20);
        return full;
    }

    private static String[] keys(int count, int buckets) {
        return IntStream.range(0, count)
                .mapToObj(row -> keyIn(row % buckets, buckets, "row" + row + "-"))
                .toArray(String[]::new);
    }

    private List<Host> others() {
        return cluster.hosts().subList(3, 5);
    }
}
