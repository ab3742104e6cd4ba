package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LongReadsTest extends Script {
    @Test
    void waitingReadsOfLongKeysAreBoundedByTheirBytes() {
        settings = settings.with(Setting.BACKLOG_BYTES, 100_000);
        start(3, 1);
        String key = "k".repeat(8000) + "/";
        Host leader = leader(0);
        long start = timestamp();
        assertThat(await(ask(leader, prewrite(key, start, key, "value"))).getCode())
                .isEqualTo(Code.OK);
        long snapshot = timestamp();

        List<CompletableFuture<Response>> reads = Stream.generate(() -> ask(leader, getAt(key, snapshot)))
                .limit(40)
                .toList();
        world.run(50 * MILLI);

        assertThat(reads.stream().filter(read -> !read.isDone())).hasSizeBetween(12, 14);
        assertThat(reads.stream().filter(CompletableFuture::isDone))
                .allMatch(read -> read.join().getCode() == Code.OVERLOADED);
        assertThat(await(ask(leader, getAt("short/", snapshot))).getCode()).isEqualTo(Code.OK);
    }
}
