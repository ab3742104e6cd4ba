package io.lhstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;

/** A buffer for each thread, which all its sockets use in turn. So it stays in the processor's cache. */
final class ThreadBuffer extends FastThreadLocal<ByteBuf> {
    private final int bytes;

    ThreadBuffer(int bytes) {
        this.bytes = bytes;
    }

    /** It is the caller's until this thread next asks. Whoever retains it beyond that keeps it, and the thread gets another. */
    ByteBuf cleared() {
        if (get().refCnt() > 1) {
            remove();
        }
        return get().clear();
    }

    @Override
    protected ByteBuf initialValue() {
        return Unpooled.directBuffer(bytes, bytes);
    }

    @Override
    protected void onRemoval(ByteBuf buffer) {
        buffer.release();
    }
}
