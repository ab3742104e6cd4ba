package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.checker.History;
import io.lhstore.client.RefusedException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.oracle.Ages;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Request.TellTime;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A client that notes the true time of its timestamps, and has the cluster turn each into the other. Most machines'
 * clocks must be right.
 */
public final class TimeCheck {
    /** Nodes read their clocks once in a tick, and hear of each other's later still. */
    private static final long SLACK_MILLIS = 250;

    /** It was issued between those true times. */
    private record Issued(long timestamp, long from, long to) {}

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Worker worker;
    private final List<Issued> issued = new ArrayList<>();

    public TimeCheck(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        dice = world.newDice();
        worker = new Worker(new Client(cluster, new History(), "timer", Options.DEFAULT), true);
    }

    public void start(long duration) {
        repeatUntil(world.now() + duration);
    }

    private void repeatUntil(long end) {
        if (world.now() < end) {
            world.after(dice.scaled(10 * MILLI, 300 * MILLI), () -> worker.launch(this::round, _ -> repeatUntil(end)));
        }
    }

    private CompletableFuture<?> round() {
        long asked = Clock.trueMillis(world);
        return call(
                        Request.newBuilder()
                                .setTimestamps(Request.Timestamps.newBuilder().setCount(1)),
                        answer -> {
                            issued.add(new Issued(answer.getTimestamp(), asked, Clock.trueMillis(world)));
                        })
                .thenCompose(_ -> dice.nextBoolean()
                        ? checkTimeOf(dice.pick(issued))
                        : checkSnapshotAt(dice.nextLong(issued.getFirst().from, asked + 1)))
                .thenCompose(_ -> checkOlderThan(dice.scaled(1, 20_000)));
    }

    private CompletableFuture<Void> checkOlderThan(long millis) {
        if (cluster.layout.featureLevel() < Ages.FEATURE_LEVEL) {
            return CompletableFuture.completedFuture(null);
        }
        return tell(TellTime.newBuilder().setAgoMillis(millis).setSurely(true), answer -> {
            for (Issued one : issued) {
                if (one.timestamp < answer.getTimestamp()) {
                    world.count("sure ages checked", 1);
                    Violation.unless(
                            Clock.trueMillis(world) - one.from >= millis,
                            () -> one + " is said to be " + millis + " ms old");
                }
            }
        });
    }

    private CompletableFuture<Void> checkTimeOf(Issued one) {
        return tell(TellTime.newBuilder().setTimestamp(one.timestamp), answer -> {
            long told = answer.getMillis();
            Violation.unless(
                    told == 0
                            || (told >= one.from - SLACK_MILLIS && told <= one.to + SLACK_MILLIS)
                            || isForgotten(one.timestamp),
                    () -> one + " is dated " + told);
        });
    }

    private CompletableFuture<Void> checkSnapshotAt(long millis) {
        return tell(TellTime.newBuilder().setAt(millis), answer -> {
            boolean isFuture = answer.getMillis() < millis;
            for (Issued one : issued) {
                Violation.unless(
                        isFuture
                                || (one.timestamp <= answer.getTimestamp()
                                        ? one.from <= millis + SLACK_MILLIS
                                        : one.to >= millis - SLACK_MILLIS)
                                || isForgotten(answer.getTimestamp()),
                        () -> "the snapshot at the time " + millis + " is " + answer.getTimestamp() + ", despite "
                                + one);
            }
        });
    }

    /** Beyond the history that is kept, a time is a guess, and its snapshot too old to be read. */
    private boolean isForgotten(long timestamp) {
        return timestamp < cluster.layout.safePoint()
                || cluster.running().stream()
                        .anyMatch(host -> timestamp < host.inspect().getSafePoint());
    }

    private CompletableFuture<Void> tell(TellTime.Builder moment, Consumer<Response> check) {
        return call(Request.newBuilder().setTellTime(moment), check.andThen(_ -> world.count("times checked", 1)))
                .exceptionallyCompose(failure -> {
                    if (!(Engine.cause(failure) instanceof RefusedException)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    world.count("times refused", 1);
                    return CompletableFuture.completedFuture(null);
                });
    }

    private CompletableFuture<Void> call(Request.Builder request, Consumer<Response> check) {
        return worker.client.engine.call(null, request.build(), 5000).thenAccept(check);
    }
}
