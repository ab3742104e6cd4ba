package io.lhstore.transport.link;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.transport.Wire;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * A node's end of an agent's trunk. Each worker behind it is a client of its own. Long answers go in pieces, for which
 * the workers take turns, a few at a time, so that neither long nor short ones starve.
 */
public abstract class Gateway extends Trunk {
    /** The route of the agent's own requests. */
    static final int AGENT = 0;

    private static final int MOST_WORKERS = 1 << 14;
    private static final int LONGEST_IDENTITY = 16 << 10;
    private static final int PIECE_BYTES = Limits.WORTH_SENDING_BYTES;

    /** How much of long answers may be ahead of a short one: here, and again in the kernel. */
    public static final int AHEAD_BYTES = 4 * PIECE_BYTES;

    /** What the node makes of one worker. */
    public interface Client {
        /** An exception ends this worker's route, and no other. */
        void arrived(Frame frame, int bytes) throws IOException;

        /** A frame that it was sent is now part of the trunk's backlog, or was dropped. */
        void left(int bytes);

        void closed();
    }

    /** The way to one worker. */
    public final class Way {
        private final int route;
        private final Queue<ByteBuffer> longFrames = new ArrayDeque<>(0);

        @SuppressWarnings("NullAway.Init") // Set as soon as it has been made, with this way.
        private Client client;

        private boolean held;
        private boolean inLine;
        private boolean gone;

        private Way(int route) {
            this.route = route;
        }

        public void send(Frame frame) {
            int bytes = frame.getSerializedSize();
            if (gone) {
                client.left(bytes);
            } else if (bytes <= PIECE_BYTES || (route == AGENT && bytes <= RECORD_BYTES)) {
                Gateway.this.send(Kind.FRAME, route, frame);
                client.left(bytes);
            } else {
                longFrames.add(ByteBuffer.wrap(frame.toByteArray()));
                lineUp();
                sendPieces();
            }
        }

        /** Ends the route, so that the worker comes directly. */
        public void close(String reason) {
            if (!gone) {
                turnAway(route, reason);
            }
        }

        private void lineUp() {
            if (!inLine && !held && !longFrames.isEmpty()) {
                inLine = true;
                line.add(this);
            }
        }

        private void sendPiece() {
            inLine = false;
            ByteBuffer frame = longFrames.peek();
            if (frame == null || held) {
                return;
            }
            int length = Math.min(PIECE_BYTES, frame.remaining());
            byte[] piece = Wire.scratch(length);
            frame.get(piece, 0, length);
            Gateway.this.send(frame.hasRemaining() ? Kind.PIECE : Kind.LAST_PIECE, route, piece, length);
            if (!frame.hasRemaining()) {
                client.left(longFrames.remove().capacity());
            }
            lineUp();
        }

        private void end() {
            gone = true;
            ways.remove(route);
            longFrames.forEach(frame -> client.left(frame.capacity()));
            longFrames.clear();
            client.closed();
        }
    }

    private final IntObjectMap<Way> ways = new IntObjectHashMap<>();
    private final Queue<Way> line = new ArrayDeque<>();

    /** How much the kernel has to take before it has the last round of pieces. */
    private long untilRoundEnds;

    protected Gateway(Socket socket) {
        super(socket);
    }

    /**
     * A worker has come.
     *
     * @param address the worker's on its machine, or empty for the agent itself
     * @param subject of the worker's certificate, with its serial number on a second line, or empty if the agent has seen none
     * @throws IOException to turn this worker away
     */
    protected abstract Client admit(Way way, String address, String subject) throws IOException;

    @Override
    protected final void received(Kind kind, int route) throws IOException {
        if (kind == Kind.OPEN || kind == Kind.FRAME) {
            try {
                serve(kind, route);
            } catch (IOException e) {
                turnAway(route, String.valueOf(e.getMessage()));
            }
            return;
        }
        Way way = ways.get(route);
        if (kind != Kind.CLOSE && kind != Kind.HOLD && kind != Kind.RESUME) {
            throw unexpected(kind);
        } else if (way != null && kind == Kind.CLOSE) {
            way.end();
        } else if (way != null) {
            way.held = kind == Kind.HOLD;
            way.lineUp();
            sendPieces();
        }
    }

    private void serve(Kind kind, int route) throws IOException {
        Way way = ways.get(route);
        if (kind == Kind.OPEN) {
            String[] identity = text().split("\n", 2);
            if (way != null || identity.length < 2 || length() > LONGEST_IDENTITY || ways.size() >= MOST_WORKERS) {
                throw new IOException("its route is malformed, or the agent has too many workers");
            }
            open(route, identity[0], identity[1]);
        } else if (way != null) {
            way.client.arrived(frame(), length());
        } else if (route == AGENT) {
            open(route, "", "");
            serve(kind, route);
        }
    }

    private void open(int route, String address, String subject) throws IOException {
        Way way = new Way(route);
        way.client = admit(way, address, subject);
        ways.put(route, way);
    }

    private void turnAway(int route, String reason) {
        send(Kind.CLOSE, route, reason);
        Way way = ways.get(route);
        if (way != null) {
            way.end();
        }
    }

    private void sendPieces() {
        if (untilRoundEnds > 0 || line.isEmpty()) {
            return;
        }
        long before = backlog();
        while (!line.isEmpty() && backlog() - before < AHEAD_BYTES) {
            line.remove().sendPiece();
        }
        untilRoundEnds = backlog();
    }

    @Override
    protected final void advanced(int bytes) {
        untilRoundEnds -= bytes;
        sendPieces();
    }

    @Override
    protected final void ended(String reason) {
        List.copyOf(ways.values()).forEach(Way::end);
    }
}
