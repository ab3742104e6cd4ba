package io.lhstore.lab.floor;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.server.FreePorts;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FloorTest {
    private static final int PEERS = Floor.ORACLES + 4 + 1;
    private static final int SHUNNED = Floor.ORACLES + 1;

    @Test
    void everyTransactionEndsAndNoneAsksAShunnedMachine(@TempDir Path folder) throws IOException {
        List<Floor> machines = new ArrayList<>();
        try (FreePorts ports = FreePorts.claim(PEERS)) {
            var layout = new Floor.Layout(
                    IntStream.range(0, PEERS)
                            .mapToObj(peer ->
                                    new Floor.Place(peer, new Address("127.0.0.1", ports.first() + peer), "127.0.0.1"))
                            .toList(),
                    4);
            for (int machine = 0; machine < PEERS; machine++) {
                machines.add(new Floor(layout, machine, folder));
            }
            machines.getLast().gap(Duration.ofMillis(2));
            Traced run =
                    machines.getLast().offer(new Offer(200, 0, 1, 1, SHUNNED)).join();

            assertThat(run.all().total().failed() + run.all().total().dropped()).isZero();
            assertThat(run.sample()).hasSizeGreaterThan(100).hasSize((int)
                    run.all().total().committed());
            for (Leg leg : List.of(Leg.READ, Leg.LOCK, Leg.DECISION)) {
                assertThat(run.sample().stream().map(trace -> trace.lastAnswer(leg)))
                        .isSubsetOf(SHUNNED - 1, SHUNNED + 1, SHUNNED + 2);
            }
        } finally {
            machines.forEach(Floor::close);
        }
    }
}
