package io.lhstore.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.BucketState;
import org.jspecify.annotations.NullMarked;

/** It is here, since only this package can make a bucket's rows. */
@NullMarked
class MarksMemoryTest {
    @KnownIssue("the bytes that count against the node's memory")
    void aWriteThatIsSetAsideCountsAsItsLockDid() {
        ByteString value = ByteString.copyFrom(new byte[1 << 20]);
        BucketState.Builder state = BucketState.newBuilder();
        state.getDoubtsBuilder().addMarksBuilder().setWrite(value);
        Bucket bucket =
                new Bucket(0, state.build(), new SharedRows(null, null, new Layout(), 1 << 20, null, null), null);

        assertThat(bucket.lockBytes())
                .as("the bytes that count against the node's memory")
                .isGreaterThanOrEqualTo(value.size());
    }
}
