package io.lhstore.simulator.observer;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.simulator.load.Queueing;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueueFaultsTest extends Script {
    @Test
    void noItemIsLostOrHeldTwiceThroughASplitAndFailovers() {
        start(3, 1);
        Queueing queue = new Queueing(world.newDice());
        List<Worker> workers =
                Stream.generate(() -> new Worker(client(), true)).limit(4).toList();
        for (int round = 0; round < 30; round++) {
            List<CompletableFuture<Void>> jobs = workers.stream()
                    .map(worker -> on(worker.client, () -> queue.job(worker).thenRun(() -> {})))
                    .toList();
            world.run(round * MILLI / 10);
            if (round == 15) {
                growTo(2);
            } else if (round % 4 == 0) {
                Host leader = leader(0);
                leader.crash();
                leader.start();
            }
            until("the jobs end", () -> jobs.stream().allMatch(CompletableFuture::isDone));
            jobs.forEach(CompletableFuture::join);
            awaitRest();
        }
        Recorded last = begin(someone);
        await(on(someone, () -> queue.audit(last)));
        assertThat(await(on(someone, () -> last.list("ledger/", 100))))
                .anyMatch(entry -> entry.getValue().startsWith("finished"));
    }
}
