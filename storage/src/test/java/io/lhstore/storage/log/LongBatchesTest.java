package io.lhstore.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LongBatchesTest {
    @Test
    void aBatchComesBackWholeAndItsStateInPieces() throws IOException {
        byte[] large = new byte[1 << 20];
        new Random(1).nextBytes(large);
        LogBatch batch = LogBatch.newBuilder()
                .setSequence(7)
                .addRecords(LogRecord.newBuilder().setGroup(1).setDiscard(true))
                .addRecords(LogRecord.newBuilder()
                        .setGroup(2)
                        .setApplied(3)
                        .setInstalled(Snapshot.newBuilder()
                                .setPoint(LogPoint.newBuilder().setIndex(4))
                                .setState(ByteString.copyFrom(large))))
                .addRecords(LogRecord.newBuilder()
                        .setAppend(LogRecord.Append.newBuilder()
                                .addEntries(LogEntry.newBuilder().setCommand(ByteString.copyFrom(large)))))
                .build();
        byte[] encoded = batch.toByteArray();

        LogBatch parsed = LongBatches.parse(ByteBuffer.wrap(encoded));
        Arrays.fill(encoded, (byte) 0);

        assertThat(parsed).isEqualTo(batch);
        assertThat(parsed.getRecords(1).getInstalled().getState().asReadOnlyByteBufferList())
                .hasSizeGreaterThan(1);
    }
}
