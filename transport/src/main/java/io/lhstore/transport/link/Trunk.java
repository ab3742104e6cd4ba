package io.lhstore.transport.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.Wire;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection to a link agent, which carries many <em>routes</em>, each between a worker and a node's
 * process. Its bytes are records, as the package's comment describes them. A record's checksum is made by its first sender
 * and checked by its last receiver, so the agent only copies bytes.
 */
public abstract class Trunk {
    /** The longest record. A worker sends a longer frame directly, since it would gain nothing from sharing packets. */
    public static final int RECORD_BYTES = Wire.SCRATCH_BYTES;

    /** It tells a trunk from the other connections to a node. */
    public static final byte FIRST_BYTE = 'T';

    /** "TRNK" and the version. */
    private static final long PREAMBLE = 0x5452_4e4b_0000_0001L;

    private static final int HEADER_BYTES = 12;
    private static final int URGENT = 1 << 31;
    private static final int KIND_SHIFT = 24;
    private static final int LENGTH_MASK = (1 << KIND_SHIFT) - 1;
    private static final Kind[] KINDS = Kind.values();

    /** The connection under a trunk. No method calls back into the trunk. */
    public interface Socket {
        ByteBuf buffer();

        /** The trunk has so many bytes to {@linkplain #take take}. It says so again only if they become urgent, or many. */
        void wantsWrite(int bytes, boolean urgent);

        /** Writes these last bytes if it can, and ends the connection. */
        void close(ByteBuf last);
    }

    private final Socket socket;
    private @Nullable ByteBuf out;
    private @Nullable ByteBuf unfinished;
    private long backlog;
    private int gathered;
    private boolean asked;
    private boolean hurried;
    private boolean greeted;
    private boolean mismatched;
    private boolean closed;

    // The record that is being read.
    @SuppressWarnings("NullAway.Init")
    private ByteBuf in;

    private int bodyAt;
    private int head;
    private int checksum;

    protected Trunk(Socket socket) {
        this.socket = socket;
    }

    /** A record has come. Its body can be had only during this call. */
    protected abstract void received(Kind kind, int route) throws IOException;

    /** Called once, whichever side has ended it. */
    protected abstract void ended(String reason);

    /** The other side has shown that it speaks this protocol. */
    protected void greeted() {}

    /** The last chance to add to a write. */
    protected void beforeWrite() {}

    /** The kernel has taken so much of the backlog. */
    protected void advanced(int bytes) {}

    protected void backlogChanged(long bytes) {}

    // For the socket.

    /** Before all else. */
    public final void greet() {
        room(Long.BYTES, true, false).writeLong(PREAMBLE);
    }

    /** Reads them all, and keeps no reference. */
    public final void read(ByteBuf bytes) {
        ByteBuf earlier = unfinished;
        unfinished = null;
        in = earlier == null ? bytes : earlier.writeBytes(bytes);
        try {
            readRecords();
            if (!closed && in.isReadable()) {
                unfinished = earlier == null
                        ? socket.buffer().writeBytes(bytes)
                        : earlier.discardReadBytes().retain();
            }
        } catch (IOException e) {
            close(String.valueOf(e.getMessage()));
        } finally {
            if (earlier != null) {
                earlier.release();
            }
        }
    }

    private void readRecords() throws IOException {
        if (!greeted && !closed && in.readableBytes() >= Long.BYTES) {
            if (in.readLong() != PREAMBLE) {
                mismatched = true;
                throw new IOException("the other side does not speak version 1 of the link agent's protocol");
            }
            greeted = true;
            greeted();
        }
        while (!closed && in.readableBytes() >= HEADER_BYTES) {
            int at = in.readerIndex();
            head = in.getInt(at);
            int kind = (head & ~URGENT) >>> KIND_SHIFT;
            if (kind >= KINDS.length || length() > RECORD_BYTES) {
                throw new IOException("a record is too long, or of an unknown kind");
            }
            if (in.readableBytes() < HEADER_BYTES + length()) {
                return;
            }
            int route = in.getInt(at + Integer.BYTES);
            checksum = in.getInt(at + 2 * Integer.BYTES) ^ head ^ route;
            bodyAt = at + HEADER_BYTES;
            in.readerIndex(bodyAt + length());
            received(KINDS[kind], route);
        }
    }

    /** What is to be written, if anything. The socket releases it, and says when it is {@link #written}. */
    public final @Nullable ByteBuf take(FlushPolicy.Link link) {
        ByteBuf taken = take();
        link.carries(gathered);
        gathered = 0;
        return taken;
    }

    final @Nullable ByteBuf take() {
        beforeWrite();
        ByteBuf taken = out;
        out = null;
        asked = false;
        hurried = false;
        return taken;
    }

    public final void written(int bytes) {
        if (!closed) {
            count(-bytes);
            advanced(bytes);
        }
    }

    public final void close(String reason) {
        if (closed) {
            return;
        }
        closed = true;
        count(-backlog);
        if (unfinished != null) {
            unfinished.release();
            unfinished = null;
        }
        ByteBuf last = take();
        socket.close(last == null ? socket.buffer() : last);
        ended(reason);
    }

    /** The memory that the start of a record takes. */
    public final int unfinishedBytes() {
        return unfinished == null ? 0 : unfinished.capacity();
    }

    public final boolean isClosed() {
        return closed;
    }

    protected final boolean isGreeted() {
        return greeted;
    }

    /** Whether the other side has answered in another protocol. */
    protected final boolean isMismatched() {
        return mismatched;
    }

    /** The bytes that the kernel has not taken. */
    protected final long backlog() {
        return backlog;
    }

    // The record that has come.

    protected final int length() {
        return head & LENGTH_MASK;
    }

    /** Its first {@link #length} bytes count, until this thread next reads or sends anything. */
    protected final byte[] body() throws IOException {
        byte[] bytes = uncheckedBody();
        if (Wire.checksum(bytes, length()) != checksum) {
            throw new IOException("a record fails its checksum");
        }
        return bytes;
    }

    /** The same, for a decision that a damaged byte can only make slower. */
    final byte[] uncheckedBody() {
        byte[] bytes = Wire.scratch(length());
        in.getBytes(bodyAt, bytes, 0, length());
        return bytes;
    }

    protected final Frame frame() throws IOException {
        return Frame.parser().parseFrom(body(), 0, length());
    }

    /** Whether its frame begins with the field {@code cluster}. Parsing every frame would cost an agent too much. */
    protected final boolean namesCluster() {
        return length() > 0 && in.getByte(bodyAt) == ((Frame.CLUSTER_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_FIXED64);
    }

    protected final String text() throws IOException {
        return new String(body(), 0, length(), UTF_8);
    }

    /** @param held it leaves with the next record that is not, or when a write is {@linkplain #askForWrite asked for} */
    final void passTo(Trunk other, int route, boolean held) {
        if (!other.closed) {
            other.begin(head, route, checksum, held).writeBytes(in, bodyAt, length());
        }
    }

    protected static IOException unexpected(Kind kind) {
        return new IOException("the other side may not send " + kind);
    }

    // Sending. A closed trunk drops what it is given.

    public final void send(Kind kind, int route, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        send(kind, route, bytes, bytes.length);
    }

    /** For a frame of up to {@link #RECORD_BYTES}. */
    public final void send(Kind kind, int route, Frame frame) {
        send(kind, route, frame, false);
    }

    final void send(Kind kind, int route, Frame frame, boolean held) {
        int length = frame.getSerializedSize();
        byte[] bytes = Wire.scratch(length);
        try {
            frame.writeTo(CodedOutputStream.newInstance(bytes, 0, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        send(kind, route, bytes, length, FlushPolicy.isUrgent(frame), held);
    }

    public final void send(Kind kind, int route, byte[] body, int length) {
        send(kind, route, body, length, false, false);
    }

    @SuppressWarnings("EnumOrdinal")
    private void send(Kind kind, int route, byte[] body, int length, boolean urgent, boolean held) {
        if (!closed) {
            int first = (urgent ? URGENT : 0) | kind.ordinal() << KIND_SHIFT | length;
            begin(first, route, Wire.checksum(body, length), held).writeBytes(body, 0, length);
        }
    }

    /** Asks for a write, for what {@link #beforeWrite} will add or what has been sent. */
    final void askForWrite(boolean urgent) {
        if (!closed) {
            var unused = room(0, urgent, false);
        }
    }

    /** Whether it has records that wait for no write yet. */
    final boolean holdsRecords() {
        return out != null && !asked;
    }

    private ByteBuf begin(int head, int route, int checksum, boolean held) {
        return room(HEADER_BYTES + (head & LENGTH_MASK), (head & URGENT) != 0, held)
                .writeInt(head)
                .writeInt(route)
                .writeInt(checksum ^ head ^ route);
    }

    private ByteBuf room(int bytes, boolean urgent, boolean held) {
        count(bytes);
        gathered++;
        ByteBuf earlier = out;
        ByteBuf buffer = earlier == null ? socket.buffer() : earlier;
        out = buffer;
        int before = buffer.readableBytes();
        boolean fills = before < Limits.WORTH_SENDING_BYTES && before + bytes >= Limits.WORTH_SENDING_BYTES;
        if (!(asked || held) || fills || (urgent && !hurried)) {
            asked = true;
            hurried |= urgent;
            socket.wantsWrite(before + bytes, urgent);
        }
        return buffer.ensureWritable(bytes);
    }

    private void count(long bytes) {
        backlog += bytes;
        backlogChanged(bytes);
    }
}
