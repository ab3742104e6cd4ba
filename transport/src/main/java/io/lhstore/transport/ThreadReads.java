package io.lhstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Has a socket read into its thread's buffer, for a pipeline that keeps none of those bytes. */
final class ThreadReads extends DefaultMaxMessagesRecvByteBufAllocator {
    static final ThreadReads INSTANCE = new ThreadReads();

    /** Large enough that one read takes a whole batch. */
    private static final int BYTES = 256 << 10;

    private static final ThreadBuffer BUFFER = new ThreadBuffer(BYTES);

    private ThreadReads() {}

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public ByteBuf allocate(ByteBufAllocator unused) {
                return BUFFER.cleared().retain();
            }

            @Override
            public int guess() {
                return BYTES;
            }
        };
    }
}
