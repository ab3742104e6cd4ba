package io.lhstore.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.core.io.Workers.Lane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class WorkersTest {
    private final NodeLoop loop = new NodeLoop();
    private final ThreadWorkers workers = new ThreadWorkers(loop, 2, (lane, nanos) -> {});
    private final List<Object> events = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        workers.close();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private void onLoop(Runnable call) {
        loop.submit(() -> loop.guard(call)).syncUninterruptibly();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOG", "WRITE"})
    void orderedLanesCompleteInOrderOnTheLoop(Lane lane) {
        List<Object> numbers = IntStream.range(0, 1000).<Object>mapToObj(n -> n).toList();
        onLoop(() -> numbers.forEach(number ->
                workers.run(lane, () -> number, done -> events.add(loop.inEventLoop() ? done : "elsewhere"))));
        await().untilAsserted(() -> assertThat(events).isEqualTo(numbers));
    }

    @ParameterizedTest
    @EnumSource(names = {"READ", "BULK"})
    void oneSlowCallDoesNotHoldUpItsLane(Lane lane) {
        CompletableFuture<String> slow = new CompletableFuture<>();
        onLoop(() -> {
            workers.run(lane, slow::join, events::add);
            workers.run(lane, () -> "quick", slow::complete);
        });
        await().untilAsserted(() -> assertThat(events).containsExactly("quick"));
    }

    @Test
    void aThreadHasOneLargeResultAtATime() {
        AtomicInteger unflushed = new AtomicInteger();
        AtomicInteger delivered = new AtomicInteger();
        onLoop(() -> {
            loop.endTurnsWith(() -> unflushed.addAndGet(-delivered.getAndSet(0)), nanos -> {});
            for (int i = 0; i < 50; i++) {
                workers.run(
                        Lane.READ,
                        () -> {
                            events.add(unflushed.incrementAndGet());
                            return new byte[1 << 20];
                        },
                        value -> delivered.incrementAndGet());
            }
            // A busy loop, which the threads would run ahead of.
            LockSupport.parkNanos(200_000_000);
        });
        await().until(() -> events.size() == 50);
        assertThat(events).isSubsetOf(1, 2);
    }

    @Test
    void nothingIsWrittenOrAcknowledgedAfterAFailedSync() {
        onLoop(() -> {
            workers.run(
                    Lane.LOG,
                    () -> {
                        throw new IllegalStateException("fsync failed");
                    },
                    events::add);
            workers.run(Lane.LOG, () -> events.add("written"), events::add);
        });
        assertThatThrownBy(loop.stopped()::join).hasRootCauseMessage("fsync failed");
        workers.close();
        onLoop(() -> events.add("called"));
        assertThat(events).isEmpty();
    }

    @Test
    void loopsShareThreadsOnlyBeyondWhatTheCoresKeepBusy() {
        List<NodeLoop> thin = NodeLoop.forLoops(15, 8);
        List<NodeLoop> usual = NodeLoop.forLoops(2, 16);
        assertThat(thin).hasSize(15);
        assertThat(thin.stream().distinct()).hasSize(3);
        assertThat(usual).doesNotHaveDuplicates();
        Stream.concat(thin.stream(), usual.stream())
                .forEach(each -> each.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly());
    }

    @Test
    void aTurnFlushesEveryNodeOfItsThread() {
        onLoop(() -> {
            loop.endTurnsWith(() -> events.add("first"), nanos -> {});
            loop.endTurnsWith(() -> events.add("second"), nanos -> {});
        });
        await().untilAsserted(() -> assertThat(events).containsExactly("first", "second"));
    }

    @Test
    void aTurnFlushesOnceAndNotAfterAFailure() {
        onLoop(() -> {
            loop.endTurnsWith(() -> events.add("flush"), nanos -> {});
            loop.guard(() -> events.add("one"));
            loop.guard(() -> events.add("two"));
        });
        await().untilAsserted(() -> assertThat(events).containsExactly("one", "two", "flush"));
        onLoop(() -> {
            throw new AssertionError("broken invariant");
        });
        onLoop(() -> events.add("three"));
        assertThat(loop.stopped()).isCompletedExceptionally();
        assertThat(events).hasSize(3);
    }
}
