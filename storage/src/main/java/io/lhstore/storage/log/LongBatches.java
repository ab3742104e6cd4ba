package io.lhstore.storage.log;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Fields;
import io.lhstore.protocol.Pieces;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Decodes a batch that may hold a bucket's whole state, for which the heap has room only once, and not in one array. */
final class LongBatches {
    private static final int SHORT_RECORD_BYTES = 256 << 10;

    private LongBatches() {}

    /** The result shares nothing with the input. */
    static LogBatch parse(ByteBuffer batch) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        Pieces rest = Fields.without(batch, LogBatch.RECORDS_FIELD_NUMBER, record -> records.add(record(record)));
        return LogBatch.newBuilder().mergeFrom(rest).addAllRecords(records).build();
    }

    private static LogRecord record(ByteBuffer encoded) throws IOException {
        if (encoded.remaining() <= SHORT_RECORD_BYTES) {
            return LogRecord.parseFrom(encoded);
        }
        LogRecord.Builder record = LogRecord.newBuilder();
        Pieces rest = Fields.without(encoded, LogRecord.INSTALLED_FIELD_NUMBER, installed -> {
            record.setInstalled(snapshot(installed));
            return true;
        });
        return record.mergeFrom(rest).build();
    }

    private static Snapshot snapshot(ByteBuffer encoded) throws IOException {
        Snapshot.Builder snapshot = Snapshot.newBuilder();
        Pieces rest = Fields.without(encoded, Snapshot.STATE_FIELD_NUMBER, state -> {
            snapshot.setState(ByteString.readFrom(new Pieces().add(state)));
            return true;
        });
        return snapshot.mergeFrom(rest).build();
    }
}
