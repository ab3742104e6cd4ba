package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@NullMarked
@Timeout(60)
class HostNameTest {
    private static final long FOR_EVER = TimeUnit.DAYS.toNanos(1);

    private final EventLoopGroup loop = Transport.newLoops(1, "test");
    private final Semaphore answers = new Semaphore(0);
    private final AtomicInteger lookups = new AtomicInteger();

    /** The last byte of the address, or 0 for a failure. */
    private volatile int answer = 1;

    @AfterEach
    void stop() {
        answers.release();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private InetAddress[] find() throws UnknownHostException {
        lookups.incrementAndGet();
        answers.acquireUninterruptibly();
        if (answer == 0) {
            throw new UnknownHostException("no name server answers");
        }
        return new InetAddress[] {InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) answer})};
    }

    private Future<InetAddress> answered(HostName name, int lastByte) throws InterruptedException {
        answer = lastByte;
        Future<InetAddress> found = name.resolve(loop.next());
        answers.release();
        return found.await();
    }

    private static String text(Future<InetAddress> found) throws InterruptedException {
        return found.sync().getNow().getHostAddress();
    }

    @Test
    void connectionsShareALookupThoughTheFirstHasGivenUp() throws InterruptedException {
        HostName name = new HostName(this::find, 0);
        name.resolve(loop.next()).cancel(false);
        List<Future<InetAddress>> later = List.of(name.resolve(loop.next()), name.resolve(loop.next()));

        answers.release();

        for (Future<InetAddress> found : later) {
            assertThat(text(found)).isEqualTo("127.0.0.1");
        }
        assertThat(lookups).hasValue(1);
    }

    @Test
    void aKnownNameDoesNotWaitForAHungLookup() throws InterruptedException {
        HostName name = new HostName(this::find, 0);
        assertThat(text(answered(name, 1))).isEqualTo("127.0.0.1");

        assertThat(text(name.resolve(loop.next()))).isEqualTo("127.0.0.1");
    }

    @Test
    void aLookupThatFailsCountsOnlyForANameThatWasNeverFound() throws InterruptedException {
        HostName name = new HostName(this::find, FOR_EVER);

        assertThat(answered(name, 0).cause()).isInstanceOf(UnknownHostException.class);
        assertThat(text(answered(name, 1))).isEqualTo("127.0.0.1");
        assertThat(text(answered(name, 0))).isEqualTo("127.0.0.1");
    }

    @Test
    void aNameThatMovesIsFollowed() throws InterruptedException {
        HostName name = new HostName(this::find, FOR_EVER);
        assertThat(text(answered(name, 1))).isEqualTo("127.0.0.1");

        assertThat(text(answered(name, 2))).isEqualTo("127.0.0.2");
    }
}
