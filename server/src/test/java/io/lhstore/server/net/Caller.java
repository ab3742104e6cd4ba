package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.transport.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Speaks the wire format over a plain socket as docs/internals/wire-format.md gives it, without the product's codec. */
public final class Caller implements AutoCloseable {
    static final byte[] PREAMBLE = {'L', 'H', 'S', 'T', 0, 0, 0, 1};

    private final Socket socket;
    private boolean greeted;

    public Caller(Address address) throws IOException {
        this(new Socket(address.host(), address.port()));
    }

    public Caller(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
    }

    public static Frame ping(long id) {
        return Frame.newBuilder().addRequests(Request.newBuilder().setId(id)).build();
    }

    public static byte[] framed(byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body);
        return ByteBuffer.allocate(8 + body.length)
                .putInt(body.length)
                .putInt((int) checksum.getValue())
                .put(body)
                .array();
    }

    public Caller greet() throws IOException {
        return send(PREAMBLE);
    }

    public Caller send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
        return this;
    }

    public Caller send(Frame frame) throws IOException {
        return send(framed(frame.toByteArray()));
    }

    public Frame receive() throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        if (!greeted && in.readLong() != ByteBuffer.wrap(PREAMBLE).getLong()) {
            throw new IOException("another preamble");
        }
        greeted = true;
        int length = in.readInt();
        in.readInt();
        return Frame.parseFrom(in.readNBytes(length));
    }

    /** Whether the other side hangs up, whatever it says first. */
    public boolean isCutOff() {
        try {
            socket.getInputStream().readAllBytes();
            return true;
        } catch (IOException e) {
            return !(e instanceof SocketTimeoutException);
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
