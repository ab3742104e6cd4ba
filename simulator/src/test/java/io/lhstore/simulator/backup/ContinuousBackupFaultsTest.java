package io.lhstore.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ContinuousPlan;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedState;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.PointsProgress;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The control group's side of a continuous backup. PointFaultsTest has the archive's. */
class ContinuousBackupFaultsTest extends Script {
    private static final ContinuousPlan PLAN = ContinuousPlan.newBuilder()
            .setUrl("s3://b/live")
            .setEveryMillis(1000)
            .setKeepMillis(60_000)
            .build();

    @Test
    void aRollingRestartStopsItsCarrierAtMostTwice() {
        start(5, 1);
        order(JobOrder.newBuilder().setSubmit(ClusterJob.newBuilder().setContinuous(PLAN)));
        eventually("it has a carrier", () -> job().getCarrier() != 0);
        int stopped = 0;
        for (int node = 1; node <= 5; node++) {
            stopped += job().getCarrier() == node ? 1 : 0;
            cluster.host(node).crash();
            seconds(10);
            cluster.host(node).start();
            seconds(10);
        }

        assertThat(stopped).isLessThanOrEqualTo(2);
    }

    @Test
    void itOutlivesItsCarriersAndItsFeedEndsWithIt() {
        start(3, 1);
        order(JobOrder.newBuilder().setSubmit(ClusterJob.newBuilder().setContinuous(PLAN)));
        eventually("it has a carrier", () -> job().getCarrier() != 0);
        String feed = ContinuousPlans.feed(job());
        createFeed(feed);
        createFeed("search");
        report(5);
        for (int deaths = 0; deaths < 3; deaths++) {
            int carrier = job().getCarrier();
            Host host = cluster.hosts().stream()
                    .filter(any -> id(any) == carrier)
                    .findFirst()
                    .orElseThrow();
            host.crash();
            eventually("another carries it", () -> job().getCarrier() != carrier && job().getCarrier() != 0);
            host.start();
            seconds(10);
        }

        direct(JobOrder.newBuilder().setTrouble("the place is full"));
        cluster.running().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        direct(JobOrder.newBuilder().setProgress(JobProgress.getDefaultInstance()));
        assertThat(job().getProgress().getPoints().getNewest()).isEqualTo(5);
        report(5);
        assertThat(cluster.hosts())
                .allMatch(host -> host.inspect().getCondition().getBackup().getFailing());
        report(6);
        assertThat(ContinuousPlans.trouble(job())).isEmpty();

        ClusterJob.Builder rival =
                ClusterJob.newBuilder().setContinuous(PLAN.toBuilder().setUrl("s3://b/other"));
        assertThatThrownBy(() -> direct(JobOrder.newBuilder().setJoin(rival))).hasMessageContaining("--stop");
        direct(JobOrder.newBuilder().setSubmit(rival.setCommand(1)));
        assertThat(cluster.layout.jobs()).map(ClusterJob::getContinuous).containsExactly(PLAN);

        direct(JobOrder.newBuilder().setAbandon(true));
        // As a carrier does that has yet to hear of the end.
        createFeed(feed);
        seconds(2);
        assertThat(cluster.layout.feeds()).map(FeedState::getName).containsExactly("search");
        assertThat(cluster.hosts())
                .noneMatch(host -> host.inspect().getCondition().hasBackup());
    }

    private ClusterJob job() {
        return Objects.requireNonNullElse(
                ContinuousPlans.running(cluster.layout.jobs()), ClusterJob.getDefaultInstance());
    }

    private void report(long newest) {
        direct(JobOrder.newBuilder()
                .setProgress(JobProgress.newBuilder()
                        .setCheckpoint(ByteString.copyFromUtf8("" + newest))
                        .setPoints(PointsProgress.newBuilder().setNewest(newest))));
    }

    private void direct(JobOrder.Builder order) {
        order(order.setRound(job().getRound()));
        seconds(3);
    }

    private void order(JobOrder.Builder order) {
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setJob(order)));
    }

    private void createFeed(String name) {
        FeedOrder.Builder order = FeedOrder.newBuilder()
                .setName(name)
                .setGeneration(cluster.layout.parameters().getCluster());
        order.getCreateBuilder().setTimestamp(timestamp()).setLimitMillis(3_600_000);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setFeed(order)));
    }
}
