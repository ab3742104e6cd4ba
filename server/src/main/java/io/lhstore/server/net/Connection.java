package io.lhstore.server.net;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.FrameDecoder;
import io.lhstore.transport.Spacing;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.function.ObjLongConsumer;
import javax.net.ssl.SSLException;

/** One connection that carries frames, to a client or a peer: its rights, its share of memory and its signs of life. */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final Frame KEEP_ALIVE = Frame.getDefaultInstance();
    /** In sweeps, not by the clock, so that a pause of this node is not blamed on the others. */
    private static final int SILENT_PEER_SWEEPS = 4;

    private static final int STALLED_FRAME_SWEEPS = 10;
    private static final int UNUSED_PEER_SWEEPS = 60;
    /** Above the window for large answers, so that a client that is fetching those can still commit. */
    private static final int STOP_READING_BYTES = 4 * Limits.FRAME_TARGET_BYTES;
    /** Once a frame of this size has left, answers that were held back may have room. */
    private static final int LARGE_FRAME_BYTES = 64 << 10;

    final long number;
    private final NettyNetwork network;
    private final Traffic traffic;
    private final Role role;
    private final RequestTimer timer;

    @SuppressWarnings("NullAway.Init") // Set when the handler joins its pipeline, before any other call.
    private Channel channel;

    @SuppressWarnings("NullAway.Init")
    private FrameDecoder decoder;

    private long roundTripNanos;
    private boolean toPeer;
    private boolean admitted;
    private boolean unflushed;
    private long unfinishedBytes;
    private long queuedBytes;
    private int sweepsSinceRead;
    private int sweepsSinceWrite;
    private int sweepsSinceUse;

    Connection(
            long number,
            NettyNetwork network,
            Traffic traffic,
            Role role,
            ObjLongConsumer<Request.OperationCase> requestNanos) {
        this.number = number;
        this.network = network;
        this.traffic = traffic;
        this.role = role;
        this.timer = new RequestTimer(requestNanos);
    }

    boolean isOpen() {
        return channel.isActive();
    }

    long roundTripNanos() {
        return roundTripNanos;
    }

    long queuedBytes() {
        return queuedBytes;
    }

    void joinPeer() {
        toPeer = true;
        network.identified(channel);
    }

    /** A frame for a peer is dropped if too much is waiting already, but an empty queue takes one of any size. */
    void write(Frame frame) {
        boolean forPeer = toPeer;
        if (forPeer
                && (queuedBytes > traffic.limitBytes / 2
                        || (queuedBytes > 0 && traffic.queuedForPeers > traffic.limitBytes))) {
            traffic.framesDropped++;
            return;
        }
        int bytes = frame.getSerializedSize();
        queue(bytes, forPeer);
        sweepsSinceWrite = 0;
        if (bytes > 0) {
            sweepsSinceUse = 0;
        }
        timer.answered(frame);
        channel.write(frame).addListener(written -> {
            queue(-bytes, forPeer);
            if (!written.isSuccess()) {
                fail(written.cause());
            } else if (bytes >= LARGE_FRAME_BYTES) {
                network.drained();
            }
        });
        if (!unflushed) {
            unflushed = true;
            network.flushLater(this, toPeer);
        }
    }

    /** A client that does not take its answers gets to ask nothing more. Two peers doing that would deadlock. */
    private void queue(int bytes, boolean forPeer) {
        queuedBytes += bytes;
        if (forPeer) {
            traffic.queuedForPeers += bytes;
            return;
        }
        traffic.queuedForClients += bytes;
        boolean reads = queuedBytes <= (traffic.queuedForClients > traffic.limitBytes ? 0 : STOP_READING_BYTES);
        if (reads != channel.config().isAutoRead()) {
            channel.config().setAutoRead(reads);
        }
    }

    void flush() {
        unflushed = false;
        channel.flush();
    }

    /** Once a second. */
    String remoteAddress() {
        return String.valueOf(channel.remoteAddress()).replaceFirst(".*/", "");
    }

    void sweep() {
        // While this node is not reading, the silence is not the other side's.
        sweepsSinceRead += channel.config().isAutoRead() ? 1 : 0;
        timer.sweep();
        if (unfinishedBytes > 0 && sweepsSinceRead > STALLED_FRAME_SWEEPS) {
            refuse("it stopped in the middle of a frame");
        } else if (toPeer) {
            if (sweepsSinceRead > SILENT_PEER_SWEEPS || ++sweepsSinceUse > UNUSED_PEER_SWEEPS) {
                close();
            } else if (sweepsSinceWrite++ > 0) {
                write(KEEP_ALIVE);
            }
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        decoder = context.pipeline().get(FrameDecoder.class);
        roundTripNanos = Spacing.roundTripNanos(channel);
        network.opened(this);
        channel.closeFuture().addListener(closed -> {
            traffic.unfinishedBytes -= unfinishedBytes;
            unfinishedBytes = 0;
            network.closed(this);
        });
    }

    /** An accepted connection is active before it has this handler, and one that this node opens only after. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
        roundTripNanos = Spacing.roundTripNanos(channel);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Frame frame = (Frame) message;
        if (!isOpen() || frame.equals(KEEP_ALIVE)) {
            return;
        }
        sweepsSinceUse = 0;
        if (!role.maySend(frame)) {
            refuse("it sent what only a node may send, with the " + role + " certificate");
        } else if (!frame.getCaller().isEmpty()) {
            network.calledBy(frame.getCaller(), this);
        } else if (!toPeer && !admitted && !(admitted = network.admitClient(channel))) {
            turnAway(frame);
        } else {
            if (!toPeer) {
                timer.asked(frame);
            }
            network.deliver(number, role == Role.CLIENT ? withoutForbidden(frame) : frame);
        }
    }

    private void turnAway(Frame frame) {
        String reason = network.whyFull();
        Frame.Builder refusals = Frame.newBuilder();
        for (Request request : frame.getRequestsList()) {
            refusals.addResponses(Response.newBuilder()
                    .setId(request.getId())
                    .setCode(Response.Code.OVERLOADED)
                    .setDetail(reason));
        }
        write(refusals.build());
        flush();
        refuse(reason);
    }

    private Frame withoutForbidden(Frame frame) {
        if (frame.getRequestsList().stream().allMatch(role::mayAsk)) {
            return frame;
        }
        Frame.Builder allowed = frame.toBuilder().clearRequests();
        Frame.Builder refusals = Frame.newBuilder();
        for (Request request : frame.getRequestsList()) {
            if (role.mayAsk(request)) {
                allowed.addRequests(request);
            } else {
                refusals.addResponses(Response.newBuilder()
                        .setId(request.getId())
                        .setCode(Response.Code.FORBIDDEN)
                        .setDetail("this needs the admin certificate, not the client one"));
            }
        }
        write(refusals.build());
        return allowed.build();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!isOpen()) {
            return;
        }
        sweepsSinceRead = 0;
        long growth = decoder.heldBytes() - unfinishedBytes;
        unfinishedBytes += growth;
        traffic.unfinishedBytes += growth;
        // Peers get more room, so that clients cannot starve replication.
        if (growth > 0 && traffic.unfinishedBytes > traffic.limitBytes * (toPeer ? 2 : 1)) {
            refuse("unfinished frames fill this node's buffers");
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
            fail(handshake.cause());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof CorruptedFrameException && !toPeer) {
            // This carries the preamble, from which another version of the client can name the mismatch.
            write(KEEP_ALIVE);
            flush();
        }
        fail(cause);
    }

    private void fail(Throwable cause) {
        boolean otherSideLeft = cause instanceof IOException && !(cause instanceof SSLException);
        if (otherSideLeft) {
            close();
        } else if (isOpen()) {
            refuse(String.valueOf(cause.getMessage()));
        }
    }

    private void refuse(String reason) {
        traffic.refused(channel.remoteAddress(), reason);
        close();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
    void close() {
        channel.close();
    }
}
