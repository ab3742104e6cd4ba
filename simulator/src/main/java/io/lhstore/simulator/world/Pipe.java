package io.lhstore.simulator.world;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.link.Trunk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of a trunk's connection. As with TCP, its bytes arrive in order and in any pieces, a loss only delays them, and
 * after some seconds of that it is closed. It lasts as long as its loop.
 */
final class Pipe implements Trunk.Socket {
    private static final long RESEND = 200 * MILLI;
    private static final long PATIENCE = 4 * SECOND;

    private final World world;
    private final Dice dice;
    private final Loop loop;
    private final LongSupplier transit;
    private final boolean remote;
    private final FlushPolicy.Link link;
    private final Queue<ByteBuf> unsent = new ArrayDeque<>();

    @SuppressWarnings("NullAway.Init") // Set by carry, before any other call.
    private Trunk trunk;

    private @Nullable Pipe other;
    private long lastArrival;

    /** @param transit how long the next packet takes, or -1 if it is lost */
    Pipe(World world, Dice dice, Loop loop, long roundTrip, LongSupplier transit) {
        this.world = world;
        this.dice = dice;
        this.loop = loop;
        this.transit = transit;
        remote = roundTrip > 0;
        link = new FlushPolicy.Link(this::write, roundTrip * Loop.NANOS);
    }

    <T extends Trunk> T carry(Function<Trunk.Socket, T> maker) {
        T made = maker.apply(this);
        trunk = made;
        made.greet();
        return made;
    }

    void join(Pipe far) {
        other = far;
        far.other = this;
    }

    @Override
    public ByteBuf buffer() {
        return Unpooled.buffer();
    }

    @Override
    public void wantsWrite(int bytes, boolean urgent) {
        loop.policy.queued(link, bytes, urgent);
        loop.wantTurn();
    }

    private void write() {
        ByteBuf bytes = trunk.take(link);
        if (bytes != null) {
            if (remote) {
                loop.spend(Processor.FRAME_OUT);
                world.count("packets of link agents", 1);
            } else {
                world.count("writes between workers and link agents", 1);
            }
            send(bytes);
        }
    }

    private void send(ByteBuf bytes) {
        unsent.add(bytes);
        if (unsent.size() == 1) {
            transmit(world.now());
        }
    }

    private void transmit(long since) {
        long micros = transit.getAsLong();
        if (micros >= 0) {
            lastArrival = Math.max(lastArrival, world.now() + micros);
            for (ByteBuf bytes = unsent.poll(); bytes != null; bytes = unsent.poll()) {
                deliver(bytes, trunk.isClosed() && unsent.isEmpty());
            }
        } else if (world.now() - since < PATIENCE) {
            world.after(RESEND, () -> transmit(since));
        } else {
            reset();
        }
    }

    private void deliver(ByteBuf bytes, boolean last) {
        int size = bytes.readableBytes();
        int cut = dice.nextInt(size + 1);
        Pipe far = other;
        trunk.written(size);
        world.after(lastArrival - world.now(), () -> {
            if (far == null || far.loop.hasEnded() || far.trunk.isClosed()) {
                reset();
                return;
            }
            far.loop.submit(
                    () -> {
                        far.trunk.read(bytes.readSlice(cut));
                        far.trunk.read(bytes);
                    },
                    remote ? Processor.FRAME_IN : Processor.TASK);
            if (last) {
                far.reset();
            }
        });
    }

    void reset() {
        if (!trunk.isClosed()) {
            loop.submit(() -> trunk.close("connection reset"));
        }
    }

    boolean isOver() {
        return trunk.isClosed() || loop.hasEnded();
    }

    @Override
    public void close(ByteBuf last) {
        send(last);
    }
}
