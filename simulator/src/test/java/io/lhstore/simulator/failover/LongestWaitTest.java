package io.lhstore.simulator.failover;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The longest that any of a steady stream of calls takes, with default settings, while leaders change under it. */
class LongestWaitTest extends Script {
    private final LongSummaryStatistics waits = new LongSummaryStatistics();
    private boolean stopped;
    private int running;
    private int keys;

    @ParameterizedTest
    @CsvSource({"true, 100", "false, 1100"})
    void forATimestampThroughRelaysWhileTheOracleFailsOver(boolean connectionsAreReset, long millis) {
        controlNodes = 5;
        start(3, 1);
        cluster.add(Role.RELAY);
        cluster.add(Role.RELAY);
        seconds(2);
        keepCalling(20, client -> client.engine.timestamp());
        for (int i = 0; i < 5; i++) {
            failOver(leader(Groups.ORACLE), connectionsAreReset);
        }
        assertThat(longestMillis()).isLessThan(millis);
    }

    @Test
    void forAnUpdateWhileEachNodeIsKilledInTurn() {
        start(5, 40);
        keepCalling(20, this::update);
        cluster.hosts().forEach(host -> failOver(host, true));
        assertThat(longestMillis()).isLessThan(300);
        assertThat(counter("oracle_steps")).isPositive();
    }

    @Test
    void forACoordinatedUpdateWhileAMachineFallsSilent() {
        start(5, 40);
        seconds(8);
        IntStream.range(0, 40)
                .forEach(i -> keepCalling(client(Options.DEFAULT.with(Options.Path.COORDINATED)), this::update));
        seconds(1);
        failOver(followers(Groups.ORACLE).getLast(), false);

        assertThat(longestMillis()).isLessThan(550);
    }

    @Test
    void forAnUpdateWhileItsBucketSplitsAndMovesUnder500Locks() {
        start(4, 1);
        Client owner = client(impatient(600_000));
        Recorded txn = begin(owner);
        IntStream.range(0, 500).forEach(i -> txn.write("held" + i + "/", "held"));
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit).from(owner.port);
        CompletableFuture<Long> commit = on(owner, txn::commit);
        until("it holds its locks", decision::hasCaught);

        keepCalling(3, this::update);
        growTo(2);
        Host drained = leader(1);
        drain(drained);
        eventually("its buckets have moved", () -> !cluster.layout.replicas(1).contains(id(drained)));
        assertThat(longestMillis()).isLessThan(100);
        decision.release();
        await(commit);
    }

    private CompletableFuture<?> update(Client client) {
        List<String> rows = List.of("a" + ++keys % 300 + "/", "b" + keys % 301 + "/", "c" + keys % 302 + "/");
        return new Worker(client, true)
                .transact(
                        (self, txn) -> txn.get(rows).thenRun(() -> rows.forEach(row -> txn.write(row, "" + ++keys))),
                        true);
    }

    private void failOver(Host host, boolean connectionsAreReset) {
        if (connectionsAreReset) {
            host.kill();
        } else {
            host.crash();
        }
        seconds(2);
        host.start();
        seconds(4);
    }

    private void keepCalling(int clients, Function<Client, CompletableFuture<?>> call) {
        IntStream.range(0, clients).forEach(i -> keepCalling(client(), call));
        seconds(1);
    }

    private void keepCalling(Client client, Function<Client, CompletableFuture<?>> call) {
        long began = world.now();
        running++;
        var _ = on(client, () -> call.apply(client)).thenRun(() -> {
            running--;
            waits.accept(world.now() - began);
            world.after(20 * MILLI, () -> {
                if (!stopped) {
                    keepCalling(client, call);
                }
            });
        });
    }

    private long longestMillis() {
        stopped = true;
        until("every call succeeds", () -> running == 0);
        return waits.getMax() / MILLI;
    }
}
