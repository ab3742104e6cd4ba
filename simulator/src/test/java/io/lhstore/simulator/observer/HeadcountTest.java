package io.lhstore.simulator.observer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.observe.Feed;
import io.lhstore.client.engine.observe.Headcount;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Enlist;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An import goes by the count of a combiner's workers, so that must not lack one because the control group has changed. */
@NullMarked
class HeadcountTest extends Script {
    private static final String NAME = "sums";

    @BeforeEach
    void startWithOneWorker() {
        controlNodes = 3;
        start(3, 1);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName(NAME))));
        Client worker = client();
        worker.submit(() -> new Feed(worker.engine, NAME, 1, 4, _ -> new CompletableFuture<>()).start());
        seconds(5);
        assertThat(count(someone, NAME)).isOne();
    }

    @Test
    void aWorkerThatIsLateToEnlistWithANewLeaderIsCounted() {
        Hold<Request> enlistments =
                hold(Request.class, request -> request.getEnlist().getWorker() != 0);
        restartLeader();

        CompletableFuture<Integer> count = on(someone, () -> Headcount.of(someone.engine, NAME));
        seconds(1);
        enlistments.stopCatching();

        assertThat(await(count)).isOne();
        assertThat(count(someone, "other")).isZero();
    }

    @Test
    void soIsOneWhoseLeaderHasFallenSilent() {
        Runnable resume = leader(Groups.CONTROL).pause();
        assertThat(count(client(), NAME)).isOne();
        resume.run();
    }

    @Test
    void andOneThatOutlivesAllNodes() {
        var hosts = cluster.running();
        hosts.forEach(Host::crash);
        seconds(60);
        hosts.forEach(Host::start);
        assertThat(count(client(), NAME)).isOne();
    }

    @Test
    void aClientThatCannotWaitGetsNoCount() {
        restartLeader();
        assertThatThrownBy(() -> count(client(impatient(1500)), NAME)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aLeaderThatIsCutOffGivesNoCount() {
        Host former = leader(Groups.CONTROL);
        Runnable repair = isolate(former.port());
        CompletableFuture<Response> answer =
                ask(former, Request.newBuilder().setEnlist(Enlist.newBuilder().setObserver(NAME)));
        seconds(2);
        assertThat(answer.getNow(Response.getDefaultInstance()).hasCrew()).isFalse();
        repair.run();
    }

    private void restartLeader() {
        Host former = leader(Groups.CONTROL);
        former.kill();
        former.start();
        leader(Groups.CONTROL);
    }

    private int count(Client client, String observer) {
        return await(on(client, () -> Headcount.of(client.engine, observer)));
    }
}
