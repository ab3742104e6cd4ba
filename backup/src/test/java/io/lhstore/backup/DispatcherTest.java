package io.lhstore.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.backup.format.Tally;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Copying.SilentNodeException;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DispatcherTest {
    /** So it is when {@code recover} checks a backup while the control group is lost. */
    @Test
    void aPartGetsDoneThoughTheTableCallsManyLostNodesUp() throws IOException {
        AtomicInteger silences = new AtomicInteger();
        Crew crew = new Crew() {
            @Override
            public Roll roll() {
                return new Roll(
                        IntStream.range(0, 200).mapToObj(i -> "node" + i).toList(), _ -> "node1");
            }

            @Override
            public List<String> answering(List<String> workers) {
                return List.of("node0");
            }

            @Override
            public ErrandState run(String worker, Errand errand, Consumer<ErrandState> progress)
                    throws SilentNodeException {
                if (!worker.equals("node0")) {
                    silences.incrementAndGet();
                    throw new SilentNodeException(new UnavailableException("no answer from " + worker));
                }
                return ErrandState.getDefaultInstance();
            }
        };
        List<Dispatcher.Part> parts = List.of(new Dispatcher.Part(0, Errand::newBuilder));

        assertThat(new Dispatcher(crew, Errand.getDefaultInstance(), new Tally(), parts).run(_ -> {}))
                .hasSize(1);
        assertThat(silences).hasValueLessThan(2);
    }
}
