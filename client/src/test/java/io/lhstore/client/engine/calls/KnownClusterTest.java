package io.lhstore.client.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.lhstore.client.RefusedException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Script;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KnownClusterTest {
    private final Script script = new Script();

    @Test
    void noTimestampOfAnEndedGenerationPassesForALaterOnes() {
        KnownCluster known = new KnownCluster(List.of());
        known.accepts(Frame.newBuilder().setCluster(1).build());
        known.noteIssued(1, 500, 509);
        assertThat(known.mayBeGivenUp(100)).isFalse();

        known.accepts(Frame.newBuilder()
                .setCluster(2)
                .setLineage(Lineages.extend(Lineages.founding(1), 2, List.of(), 3))
                .build());
        assertThat(known.mayBeGivenUp(600)).isTrue();
        known.noteIssued(2, 300, 300);
        known.noteIssued(1, 510, 519);
        assertThat(known.mayBeGivenUp(519)).isTrue();
        assertThat(known.mayBeGivenUp(520)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinate { read {} }", "coordinate { commit {} }", "commit {}", "check {}", "turn {}"})
    void norDoesOneThatAnotherThanTheOracleHasTold(String operation) throws TextFormat.ParseException {
        Request request = TextFormat.parse(operation, Request.class).toBuilder()
                .setKey(Script.key("a"))
                .build();
        var unused = script.engine.call(null, request, 1000);
        script.answer(script.sent().get(0), Response.newBuilder().setTimestamp(900));

        script.known.accepts(Frame.newBuilder()
                .setCluster(8)
                .setLineage(Lineages.extend(Lineages.founding(script.cluster), 8, List.of(), 3))
                .build());
        script.known.noteIssued(8, 300, 300);
        assertThat(script.known.mayBeGivenUp(900)).isTrue();
        assertThat(script.known.mayBeGivenUp(901)).isFalse();
    }

    @Test
    void aLaterEngineKeepsToTheClusterAndKnowsItsNodes() {
        List<Map.Entry<String, Frame>> sent = new ArrayList<>();
        Engine later = new Engine(script.known, Options.DEFAULT, 1, new Transport() {
            @Override
            public void send(String address, Frame frame) {
                sent.add(Map.entry(address, frame));
            }

            @Override
            public void close(String address) {}
        });
        CompletableFuture<Long> timestamp = later.timestamp();
        later.flush();
        for (int millis = 1; millis < 1000 && !timestamp.isDone(); millis++) {
            for (Map.Entry<String, Frame> frame : List.copyOf(sent)) {
                assertThat(frame.getValue().getCluster()).isEqualTo(script.cluster);
                // The seed has gone to another cluster, and only node 3 is left.
                if (frame.getKey().equals("1")) {
                    later.disconnected("1", "refused");
                    continue;
                }
                boolean seed = frame.getKey().equals("2");
                Frame.Builder answer = Frame.newBuilder()
                        .setSupportedLevel(FeatureLevel.SUPPORTED)
                        .setCluster(seed ? 8 : script.cluster);
                frame.getValue()
                        .getRequestsList()
                        .forEach(request -> answer.addResponses(
                                Response.newBuilder().setId(request.getId()).setTimestamp(seed ? 666 : 500)));
                later.receive(frame.getKey(), answer.build());
            }
            sent.clear();
            later.tick(millis);
            later.flush();
        }
        assertThat(timestamp).isCompletedWithValue(500L);
    }

    @Test
    void aReplacedClusterFailsCallsAtOnceAndForGood() {
        script.cluster = 8;
        CompletableFuture<Long> timestamp = script.engine.timestamp();
        for (int millis = 0; millis < 50; millis++) {
            script.sent().forEach(sent -> script.answer(sent, Response.Code.WRONG_CLUSTER));
            script.pass(1);
        }
        assertThat(Script.failureOf(timestamp))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("replaced");
    }

    @Test
    void anOutageIsNotTakenForAReplacementBecauseOfOneReusedAddress() {
        script.cluster = 8;
        script.paused.addAll(List.of(1, 3));
        CompletableFuture<Long> timestamp = script.engine.timestamp();
        for (int millis = 0; millis < 3000; millis++) {
            script.sent().stream()
                    .filter(sent -> sent.node() == 2)
                    .forEach(sent -> script.answer(sent, Response.Code.WRONG_CLUSTER));
            script.pass(1);
        }
        assertThat(timestamp).isNotDone();
    }
}
