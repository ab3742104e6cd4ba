package io.lhstore.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.bucket.BucketDoubts;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.replica.chunks.States;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtMark;
import io.lhstore.protocol.wire.DoubtState;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** It is here, since only this package can make a bucket's rows. */
@NullMarked
class MarksOfLocksTest {
    private static final ByteString KEY = Keys.encode(new byte[] {1}, new byte[0]);
    private static final Command LOCK = Command.newBuilder()
            .setKind(Command.Kind.LOCK)
            .setLock(3)
            .setStart(7)
            .setKey(KEY)
            .setPrimary(KEY)
            .setValue(ByteString.copyFrom(new byte[10_000]))
            .build();
    private static final DoubtMark MARK =
            Doubts.undecided(LOCK, Doubt.newBuilder().setId(5).build());

    @Test
    @SuppressWarnings("ReferenceEquality") // A copy would be equal.
    void aMarkSharesItsLocksValueInMemoryAndInAnImage() {
        Bucket bucket = markedBeside(LOCK);
        ByteString image = bucket.save().toByteString();
        assertThat(image.size()).isLessThan(11_000);

        for (Bucket each : List.of(bucket, bucketOf((BucketState) States.parse(0, image)))) {
            assertThat(each.doubts().marks().values()).containsExactly(MARK);
            assertThat(each.doubts().marks().get(KEY).getWrite()
                            == each.findLock(3).value())
                    .isTrue();
        }
    }

    @Test
    void aLockThatHasEndedMeanwhileGetsNoMark() {
        for (Command other : List.of(
                LOCK.toBuilder().setLock(4).build(),
                LOCK.toBuilder().setStart(8).build())) {
            assertThat(markedBeside(other).doubts().marks()).isEmpty();
        }
    }

    private static Bucket markedBeside(Command lock) {
        Bucket bucket = bucketOf(BucketState.newBuilder().addLocks(lock).build());
        DoubtState change = DoubtState.newBuilder()
                .addMarks(BucketDoubts.referring(MARK, HeldLock.of(LOCK)))
                .build();
        bucket.apply(List.of(new BucketCommand.Doubts(change)), null);
        return bucket;
    }

    private static Bucket bucketOf(BucketState state) {
        return new Bucket(0, state, new SharedRows(null, null, new Layout(), 1 << 20, null, null), null);
    }
}
