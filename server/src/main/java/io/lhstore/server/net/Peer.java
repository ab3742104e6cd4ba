package io.lhstore.server.net;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The way to one other process. Either of the two may open the connection, and both send on it, so acknowledgements ride
 * with data. If both open one, both use that of the lower address, and the other falls idle and is closed.
 */
final class Peer {
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A proxy takes a call for a process that has ended, and hangs up at once. No timeout is as short as this. */
    private static final long HANG_UP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A name that leads to another node is seldom right at the next try. */
    private static final long MISLED_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    final String address;
    private final boolean prefersDialed;
    private final NettyNetwork network;
    private final Traffic traffic;
    private final List<Frame> waiting = new ArrayList<>();
    private volatile long waitingBytes;
    private volatile @Nullable Connection dialed;
    private volatile @Nullable Connection accepted;
    private boolean dialing;
    private volatile long dialAt = System.nanoTime();
    /** The last call was for this very node, and not for any that an address in {@code --join} may stand for. */
    private volatile boolean wantsThisNode;

    Peer(String self, String address, NettyNetwork network, Traffic traffic) {
        this.address = address;
        this.prefersDialed = self.compareTo(address) < 0;
        this.network = network;
        this.traffic = traffic;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Other threads only read.
    void send(Frame frame) {
        Connection connection = best();
        if (connection != null) {
            connection.write(frame);
            return;
        }
        boolean dial = !dialing && System.nanoTime() - dialAt >= 0;
        if ((dial || dialing) && waitingBytes < Limits.FRAME_TARGET_BYTES) {
            waiting.add(frame);
            waitingBytes += frame.getSerializedSize();
        } else {
            traffic.framesDropped.increment();
        }
        if (dial) {
            dialing = true;
            dialAt = System.nanoTime() + REDIAL_NANOS;
            wantsThisNode = !Greeting.isForAnybody(frame);
            network.dial(this, this::dialEnded);
        }
    }

    /** From any thread: its call has reached another node. The next one looks the name up again. */
    void misled(String how) {
        dialAt = System.nanoTime() + MISLED_NANOS;
        if (wantsThisNode) {
            traffic.misled(how);
        }
    }

    /** A node calls again only once it has lost its earlier connection, which may still look open from here. */
    void accept(Connection connection) {
        Connection earlier = accepted;
        if (earlier != null && earlier.number != connection.number) {
            earlier.close();
        }
        accepted = connection;
        connection.whenClosed(() -> check(false));
        sendWaiting();
    }

    /** From any thread. */
    long queuedBytes() {
        Connection connection = best();
        return connection == null ? waitingBytes : connection.queuedBytes();
    }

    boolean isConnected() {
        return best() != null;
    }

    boolean isIdle() {
        return !dialing && !isConnected();
    }

    private void check(boolean refused) {
        network.checkOn(this, address, refused);
    }

    private void dialEnded(@Nullable Connection connection, boolean refused) {
        dialing = false;
        dialed = connection;
        if (connection == null) {
            check(refused);
        } else {
            long openedAt = System.nanoTime();
            connection.whenClosed(() -> check(System.nanoTime() - openedAt < HANG_UP_NANOS));
        }
        sendWaiting();
    }

    private void sendWaiting() {
        Connection connection = best();
        if (connection == null) {
            traffic.framesDropped.add(waiting.size());
        } else {
            waiting.forEach(connection::write);
        }
        waiting.clear();
        waitingBytes = 0;
    }

    /** From any thread. */
    @Nullable
    Connection best() {
        Connection first = prefersDialed ? dialed : accepted;
        if (first != null && first.isOpen()) {
            return first;
        }
        Connection second = prefersDialed ? accepted : dialed;
        return second != null && second.isOpen() ? second : null;
    }
}
