package io.lhstore.storage.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A key of either the versions or the notes, with what each lookup and write of it needs worked out once. */
public final class FlatKey {
    private static final Hasher64 XXH3 = Hashing.xxh3_64();

    public final byte[] bytes;
    public final boolean isNote;
    public final long hash;
    public final long position;

    public FlatKey(ByteString key) {
        this(key.toByteArray(), false);
    }

    public FlatKey(Note note) {
        this(note.encode(), true);
    }

    public FlatKey(byte[] bytes, boolean isNote) {
        this.bytes = bytes;
        this.isNote = isNote;
        this.hash = XXH3.hashBytesToLong(bytes);
        this.position = ByteBuffer.wrap(bytes).getLong();
    }

    public boolean isAt(MemorySegment memory, long from, long to) {
        return MemorySegment.mismatch(memory, from, to, MemorySegment.ofArray(bytes), 0, bytes.length) < 0;
    }
}
