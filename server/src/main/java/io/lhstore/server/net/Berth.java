package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which thread has a connection's socket, and so how its frames reach the loops. */
final class Berth {
    private final long number;
    private final NettyNetwork network;
    private final Traffic traffic;

    /** Null for the thread that owns all sockets. */
    private volatile @Nullable SocketThread thread;

    private boolean moving;

    Berth(long number, NettyNetwork network, Traffic traffic) {
        this.number = number;
        this.network = network;
        this.traffic = traffic;
    }

    /** @param sender the number under which the loop is to answer */
    void deliver(long sender, Frame frame, int bytes) {
        SocketThread owner = thread;
        int loop = network.addressee(frame, sender);
        if (loop < 0) {
            traffic.framesDropped.increment();
        } else if (owner == null) {
            network.arrived(loop, sender, frame, bytes);
        } else {
            owner.arrived(loop, sender, frame, bytes);
        }
    }

    boolean shouldMove() {
        return !moving && !Objects.equals(network.socketThreads().homeOf(number), thread);
    }

    /** What the old thread has read reaches the node before anything that the new one reads. */
    void move(Channel channel) {
        SocketThread target = network.socketThreads().homeOf(number);
        moving = true;
        channel.deregister().addListener(left -> {
            SocketThread old = thread;
            if (old != null) {
                old.endTurn();
            } else {
                network.flushArrivals();
            }
            EventLoop loop = target == null ? network.loop() : target;
            ChannelPromise arrived = new DefaultChannelPromise(channel, loop).addListener(registered -> {
                thread = target;
                moving = false;
            });
            var _ = loop.register(arrived);
        });
    }
}
