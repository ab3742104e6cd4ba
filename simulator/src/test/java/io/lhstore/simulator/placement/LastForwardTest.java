package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A request that has one forward left is served, wherever the first has brought it and however the leader changes. */
class LastForwardTest extends Script {
    private static final String KEY = "k/";

    private final List<Response> answers = new ArrayList<>();
    private boolean stopped;

    @Test
    void itFindsALeaderThatTheTableDoesNotName() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "value");
        Request.Builder request = forwardedOnce();
        Host preferred = leader(0);
        depose(preferred);
        eventually("it follows", () -> replica(preferred, 0).orElseThrow().getLeader() == id(leader(0)));
        assertThat(leader(0)).isNotSameAs(preferred);

        answers.add(await(ask(cluster.host(1), request)));

        assertAllServed();
    }

    /** One is always on its way, and yet the bucket goes back. */
    @Test
    void noHandBackOvertakesIt() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "value");
        Request.Builder request = forwardedOnce();
        Host preferred = leader(0);
        depose(preferred);
        List<Host> third = followers(0);
        third.remove(preferred);
        delayLastForwards();
        keepAsking(third.getFirst(), request);

        eventually("it is handed back", () -> preferred.inspect().getLeadsList().contains(0));

        assertAllServed();
    }

    @Test
    void aHandOverDoesNotWaitForEverForOneThatIsLost() {
        controlNodes = 3;
        start(4, 1);
        put(KEY, "value");
        Host first = leader(0);
        Hold<Request> lost = hold(Request.class, sent -> sent.getForwards() == 2 && sent.getTimestamp() != 0);
        cluster.probe.ask(followers(0).getFirst(), forwardedOnce(), answers::add);
        until("it is forwarded", lost::hasCaught);

        drain(first);
        seconds(5);

        assertThat(leader(0)).isNotSameAs(first);
    }

    @Test
    void announcementsDoNotWearDownTheLimitOnRequests() {
        settings = settings.with(Setting.REQUEST_LIMIT, 20);
        controlNodes = 3;
        start(3, 1);
        put(KEY, "value");
        Request.Builder request = forwardedOnce();
        IntStream.range(0, 50).forEach(_ -> answers.add(await(ask(followers(0).getFirst(), request))));
        assertAllServed();
        long start = timestamp();
        Host leader = leader(0);
        Runnable repair = isolate(leader.port());

        // No lease covers it, so it is in progress until the followers answer.
        Request.Builder unconfirmed =
                request(KEY, start + Timestamps.ofMillis(60_000)).setScan(Request.Scan.getDefaultInstance());
        List<CompletableFuture<Response>> reads =
                IntStream.range(0, 50).mapToObj(_ -> ask(leader, unconfirmed)).toList();
        world.run(50 * MILLI);

        assertThat(reads).filteredOn(read -> !read.isDone()).hasSizeBetween(15, 20);
        repair.run();
    }

    private Request.Builder forwardedOnce() {
        return getAt(KEY, timestamp()).setForwards(1);
    }

    private void depose(Host leader) {
        List<Host> others = followers(0);
        Wires.Cut unheard = cluster.wires.cut(
                List.of(leader.port()), others.stream().map(Host::port).toList(), false);
        eventually(
                "another leads",
                () -> others.stream()
                        .anyMatch(host -> host.inspect().getLeadsList().contains(0)));
        unheard.repair();
        world.run(400 * MILLI);
    }

    private void delayLastForwards() {
        cluster.wires.tap((from, to, frame) -> {
            if (frame.getRequestsList().stream().noneMatch(sent -> sent.hasGet() && sent.getForwards() == 2)) {
                return frame;
            }
            Frame late =
                    frame.toBuilder().clearRaft().clearPeer().clearResponses().build();
            world.after(100 * MILLI, () -> cluster.wires.inject(from, to, late));
            return frame.toBuilder().clearRequests().build();
        });
    }

    private void keepAsking(Host host, Request.Builder request) {
        if (!stopped) {
            cluster.probe.ask(host, request, answers::add);
            world.after(5 * MILLI, () -> keepAsking(host, request));
        }
    }

    private void assertAllServed() {
        stopped = true;
        seconds(1);
        assertThat(answers).extracting(Response::getDetail).containsOnly("");
        assertThat(answers).map(answer -> answer.getValue().toStringUtf8()).containsOnly("value");
        assertThat(answers).extracting(Response::getForwards).containsOnly(2);
    }
}
