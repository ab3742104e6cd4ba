package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.world.Dice;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One try at loading a backup, by a node or a command. Unlike the real one, it never notices that it is no longer
 * wanted, and now and then sleeps for long, so the cluster must refuse what it sends late.
 */
final class RestoreCarrier {
    private static final long TIMEOUT_MILLIS = 3000;

    private final Client client;
    private final Dice dice;
    private final ClusterJob job;
    private final SavedKeys backup;
    private final BooleanSupplier alive;

    RestoreCarrier(Client client, Dice dice, ClusterJob job, SavedKeys backup, BooleanSupplier alive) {
        this.client = client;
        this.dice = dice;
        this.job = job;
        this.backup = backup;
        this.alive = alive;
    }

    static CompletableFuture<List<ClusterJob>> order(Client client, JobOrder.Builder order) {
        return call(
                        client,
                        Request.newBuilder().setAdmin(AdminRequest.newBuilder().setJob(order)))
                .thenApply(Response::getJobsList);
    }

    private static CompletableFuture<Response> call(Client client, Request.Builder request) {
        return client.engine.call(null, request.build(), TIMEOUT_MILLIS).thenApply(response -> {
            if (response.getCode() != Response.Code.OK) {
                throw Engine.failure(response);
            }
            return response;
        });
    }

    /** The checkpoint is the number of parts that are done. */
    CompletableFuture<?> run() {
        return order(JobOrder.newBuilder()).thenCompose(jobs -> {
            String checkpoint = jobs.stream()
                    .filter(now -> now.getRound() == job.getRound())
                    .map(now -> now.getProgress().getCheckpoint().toStringUtf8())
                    .findFirst()
                    .orElse("");
            client.world.count("restore tries from a checkpoint", checkpoint.isEmpty() ? 0 : 1);
            return goOn(checkpoint.isEmpty() ? 0 : Integer.parseInt(checkpoint));
        });
    }

    private CompletableFuture<List<ClusterJob>> goOn(int done) {
        JobProgress progress = JobProgress.newBuilder()
                .setCheckpoint(ByteString.copyFromUtf8(Integer.toString(done)))
                .build();
        if (!alive.getAsBoolean()) {
            return CompletableFuture.completedFuture(List.of());
        } else if (done == backup.parts()) {
            return order(JobOrder.newBuilder().setFinish(progress));
        } else if (dice.chance(0.03)) {
            return order(JobOrder.newBuilder().setTrouble("the backup can't be reached"));
        } else if (dice.chance(0.02) && job.getTries() == 0) {
            client.world.count("restores started over", 1);
            return order(JobOrder.newBuilder().setStartOver("a file is damaged"));
        }
        return order(JobOrder.newBuilder().setProgress(progress))
                .thenCompose(_ -> client.sleep(dice.scaled(MILLI, dice.chance(0.05) ? 8 * SECOND : 200 * MILLI)))
                .thenCompose(_ -> load(
                        backup.part(done).stream()
                                .filter(entry -> Restorations.ranges(job.getRestore()).stream()
                                        .anyMatch(range -> range.contains(Keys.position(entry.getKey()))))
                                .toList(),
                        0))
                .thenCompose(_ -> goOn(done + 1));
    }

    private CompletableFuture<Void> load(List<Response.Entry> entries, int from) {
        return from == entries.size()
                ? CompletableFuture.completedFuture(null)
                : call(client, LoadPage.request(entries, from, job.getRound()))
                        .thenCompose(answer -> load(entries, LoadPage.resumeAt(entries, from, answer)));
    }

    private CompletableFuture<List<ClusterJob>> order(JobOrder.Builder order) {
        return order(client, order.setRound(job.getRound()));
    }
}
