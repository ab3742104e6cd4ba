package io.lhstore.simulator.observer;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.client.engine.observe.Feed;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.runtime.Messages;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How work reaches the workers of an observer, and what they cost when there is none. */
class ObserverFaultsTest extends Script {
    private static final String NAME = "watch";

    private final List<ByteString> handled = new ArrayList<>();
    private long workers;

    @Test
    void aDeadWorkersKeyGoesToAnotherWithinSeconds() {
        startObserved(3);
        Client doomed = client();
        List<ByteString> taken = new ArrayList<>();
        work(doomed, notice -> {
            taken.add(notice);
            return new CompletableFuture<>();
        });
        put("a/", "1");
        until("the first worker has it", () -> !taken.isEmpty());
        hire();
        seconds(10);
        assertThat(handled).as("while the first is alive").isEmpty();

        doomed.loop.end();
        world.run(3 * SECOND);

        assertThat(handled).isEqualTo(taken);
    }

    @Test
    void aBacklogAgesThoughTimestampsAreAhead() {
        startObserved(3);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder().setAdvanceOracle(timestamp() + Timestamps.ofMillis(3_600_000))));
        put(keyIn(0, 3, "a"), "1");
        seconds(20);
        var _ = leader(0).inspect();
        seconds(4);

        assertThat(leader(0).inspect().getCondition().getObservers(0).getAgeMillis())
                .isBetween(20_000L, 25_000L);
    }

    @Test
    void aWorkerGetsTheWorkOfANodeThatItCannotReach() {
        startObserved(3);
        Client worker = hire();
        Host hidden = leader(0);
        cluster.wires.cut(List.of(worker.port), List.of(hidden.port()), false);
        cluster.wires.cut(List.of(hidden.port()), List.of(worker.port), false);
        seconds(3);

        IntStream.range(0, 60).forEach(i -> put("row" + i + "/", "1"));
        seconds(10);

        assertThat(handled).hasSize(60).doesNotHaveDuplicates();
    }

    @Test
    void evenIfMostOfTheNodesThatItReachesAreCutOffFromThatOneToo() {
        startObserved(7);
        Client worker = hire();
        Host hidden = leader(0);
        List<Wires.Port> others = cluster.hosts().stream()
                .map(Host::port)
                .filter(port -> !port.equals(hidden.port()))
                .toList();
        cluster.wires.cut(List.of(worker.port), List.of(hidden.port()), false);
        cluster.wires.cut(List.of(hidden.port()), List.of(worker.port), false);
        seconds(3);

        for (int round = 0; round < others.size(); round++) {
            Wires.Port onlyWay = others.get(round);
            Wires.Tap narrowing = (from, to, frame) -> to.equals(hidden.port())
                            && !from.equals(onlyWay)
                            && frame.getRequestsList().stream().anyMatch(Request::hasTakeWork)
                    ? frame.toBuilder().clearRequests().build()
                    : frame;
            cluster.wires.tap(narrowing);
            seconds(5);
            put(keyIn(0, cluster.layout.buckets(), "round" + round), "1");
            int expected = round + 1;
            eventually("the work comes by way of " + onlyWay, () -> handled.size() == expected);
            cluster.wires.untap(narrowing);
        }
    }

    @Test
    void idleWorkersShareTheNodesAndHardlyAsk() {
        startObserved(30);
        List<Client> crew = IntStream.range(0, 40).mapToObj(i -> hire()).toList();
        seconds(10);
        long before = requests(crew);
        seconds(10);
        assertThat((requests(crew) - before) / 10.0 / crew.size())
                .as("requests a second of an idle worker")
                .isLessThan(6);

        for (int i = 1; i <= 60; i++) {
            put("row" + i + "/", "1");
            world.run(50 * MILLI);
            assertThat(handled).hasSize(i);
        }
    }

    @Test
    void theLastWorkerTakesOverEveryNode() {
        startObserved(30);
        List<Client> crew = IntStream.range(0, 20).mapToObj(i -> hire()).toList();
        seconds(10);

        crew.subList(1, crew.size()).forEach(worker -> worker.loop.end());
        IntStream.range(0, 60).forEach(i -> put("row" + i + "/", "1"));
        seconds(8);

        assertThat(handled).hasSize(60).doesNotHaveDuplicates();
    }

    @Test
    void aRunIsRefusedWhileItsNotificationIsBeingSpilled() {
        settings = settings.with(Setting.NOTIFICATION_BYTES, 3 * 2000);
        startObserved(3);
        Hold<RaftMessage> spills =
                hold(RaftMessage.class, message -> !spilledIn(message).isEmpty());
        await(write(
                someone, "1", IntStream.range(0, 12).mapToObj(i -> "row/" + i).toArray(String[]::new)));
        // A second observer halves the share of the first.
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName("second"))));
        until("a spill is proposed", spills::hasCaught);
        ByteString notice = spilledIn(spills.caught.getFirst().message()).getFirst();

        CompletableFuture<Response> answer = ask(
                (Host) spills.caught.getFirst().from().endpoint(),
                Request.newBuilder()
                        .setKey(notice)
                        .setTimestamp(timestamp())
                        .setPrewrite(Request.Prewrite.newBuilder().setPrimary(notice)));
        world.run(20 * MILLI);
        spills.release();

        assertThat(await(answer).getCode()).isEqualTo(Response.Code.NOT_PENDING);
    }

    private static List<ByteString> spilledIn(RaftMessage message) {
        return message.getEntriesList().stream()
                .filter(entry -> Groups.isBucket(message.getGroup()))
                .flatMap(entry -> Messages.parse(Commands.parser(), entry.getCommand()).getCommandsList().stream())
                .flatMap(command -> BucketCommand.decode(command) instanceof BucketCommand.Spill spill
                        ? spill.notices().stream()
                        : Stream.empty())
                .toList();
    }

    private void startObserved(int nodes) {
        start(nodes, nodes);
        ObserverDefinition.Builder observer =
                ObserverDefinition.newBuilder().setName(NAME).setColumnPrefix(ByteString.EMPTY);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(observer)));
        seconds(3);
        assertThat(await(on(someone, () -> Backlogs.ofAll(someone.engine))))
                .allMatch(bucket -> bucket.getObserversCount() == 1);
    }

    private Client hire() {
        Client worker = client();
        work(worker, notice -> {
            Writes writes = new Writes();
            writes.delete(notice);
            return worker.engine.begin().commit(writes).thenRun(() -> handled.add(notice));
        });
        return worker;
    }

    private void work(Client worker, Function<ByteString, CompletableFuture<?>> run) {
        long number = ++workers * 0x9E3779B97F4A7C15L;
        worker.submit(() -> new Feed(worker.engine, NAME, number, 4, run).start());
    }

    private static long requests(List<Client> crew) {
        return crew.stream()
                .mapToLong(worker -> worker.engine.statistics().requests())
                .sum();
    }
}
