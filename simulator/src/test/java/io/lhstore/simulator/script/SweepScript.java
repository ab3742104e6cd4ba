package io.lhstore.simulator.script;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;

/** The history can't know of a sweep's writes, so these tests read and write behind its back. */
@NullMarked
public abstract class SweepScript extends Script {
    public static final String ABSENT = "absent";

    public static SweepTask.Builder task(Action action) {
        return SweepTask.newBuilder().setAction(action).setRowPrefix(ByteString.copyFromUtf8("site"));
    }

    public static List<String> keys(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> prefix + i + "/").toList();
    }

    public Hold<Request> holdStarts() {
        return hold(Request.class, request -> request.getTimestamps().getCount() > 100);
    }

    public int bucketOf(String key) {
        return cluster.layout.owner(Keys.hash(Recorded.encode(key)));
    }

    public Host leaderOf(String key) {
        return leader(bucketOf(key));
    }

    public void store(String value, List<String> keys) {
        Writes writes = new Writes();
        keys.forEach(key -> writes.put(Recorded.encode(key), ByteString.copyFromUtf8(value)));
        await(on(someone, () -> someone.engine.begin().commit(writes)));
    }

    public List<String> values(List<String> keys) {
        Txn snapshot = someone.engine.begin();
        return await(on(
                        someone,
                        () -> snapshot.get(keys.stream().map(Recorded::encode).toList())
                                .whenComplete((_, _) -> snapshot.close())))
                .stream()
                .map(value -> value.map(ByteString::toStringUtf8).orElse(ABSENT))
                .toList();
    }

    public List<ClusterJob> order(JobOrder.Builder order) {
        return send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setJob(order)))
                .getJobsList();
    }

    public ClusterJob submit(SweepTask.Builder task) {
        return submit(ClusterJob.newBuilder().setSweep(SweepPlan.newBuilder().setTask(task)));
    }

    public ClusterJob submit(ClusterJob.Builder job) {
        JobOrder.Builder order = JobOrder.newBuilder();
        order.setRound(
                order(order).stream().mapToLong(ClusterJob::getRound).max().orElse(0));
        order.setSubmit(job);
        return order(order).stream()
                .max(Comparator.comparingLong(ClusterJob::getId))
                .orElseThrow();
    }

    public ClusterJob reach(ClusterJob job, Predicate<ClusterJob> wanted) {
        for (long end = world.now() + Cluster.PATIENCE; ; world.run(100 * World.MILLI)) {
            ClusterJob now = order(JobOrder.newBuilder()).stream()
                    .filter(any -> any.getId() == job.getId())
                    .findAny()
                    .orElseThrow();
            if (wanted.test(now)) {
                return now;
            }
            assertThat(world.now()).as(now.toString()).isLessThan(end);
        }
    }

    public ClusterJob end(ClusterJob job) {
        ClusterJob end = reach(job, now -> now.getState() != State.RUNNING);
        assertThat(end.getState()).as(end.getFailure()).isEqualTo(State.DONE);
        return end;
    }
}
