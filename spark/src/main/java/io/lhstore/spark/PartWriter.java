package io.lhstore.spark;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructField;

/** One attempt at a part of a write. It commits a few records at a time, and never divides one. */
final class PartWriter implements DataWriter<InternalRow> {
    private static final int BATCH_KEYS = 1000;
    private static final int BATCH_BYTES = 2 << 20;

    record Plan(Options options, Shape shape, Table table, String id) implements DataWriterFactory {
        @Override
        public DataWriter<InternalRow> createWriter(int part, long task) {
            return new PartWriter(this);
        }
    }

    private record Done() implements WriterCommitMessage {}

    private final Plan plan;
    private final StructField[] fields;
    private final int rowField;
    private final int columnField;
    private final int valueField;
    private final SharedStore shared;
    private final Map<Key, byte[]> batch = new HashMap<>();
    private long bytes;

    private PartWriter(Plan plan) {
        this.plan = plan;
        fields = plan.shape.schema().fields();
        rowField = plan.shape.indexOf(Shape.ROW);
        columnField = plan.shape.indexOf(Shape.COLUMN);
        valueField = plan.shape.indexOf(Shape.VALUE);
        shared = SharedStore.use(plan.options.access());
    }

    @Override
    public void write(InternalRow record) {
        byte[] row = name(record, rowField);
        if (plan.shape.columns().isEmpty()) {
            put(row, name(record, columnField), record, valueField);
        } else {
            for (int field = 0; field < fields.length; field++) {
                if (field != rowField) {
                    put(row, Shape.utf8(fields[field].name()), record, field);
                }
            }
        }
        if (batch.size() >= BATCH_KEYS || bytes >= BATCH_BYTES) {
            flush();
        }
    }

    private byte[] name(InternalRow record, int field) {
        if (record.isNullAt(field)) {
            throw new IllegalArgumentException("a record's " + fields[field].name() + " is null");
        }
        return Shape.toBytes(record, field, fields[field].dataType());
    }

    private void put(byte[] row, byte[] column, InternalRow record, int field) {
        if (!record.isNullAt(field)) {
            byte[] value = Shape.toBytes(record, field, fields[field].dataType());
            batch.put(plan.table.key(row, column), value);
            bytes += (long) row.length + column.length + value.length;
        }
    }

    private void flush() {
        commit(shared.store(), tx -> {
            if (tx.get(Writing.mark(plan.id)).isEmpty()) {
                throw new IllegalStateException("the write that this task belongs to has ended");
            }
            batch.forEach(tx::put);
        });
        batch.clear();
        bytes = 0;
    }

    /** When this returns or throws, the writes can't take effect later, unless the cluster stays out of reach. */
    static void commit(Store store, Consumer<Transaction> writes) {
        try {
            store.transact(Isolation.SERIALIZABLE, tx -> {
                writes.accept(tx);
                return null;
            });
        } catch (CommitUnknownException e) {
            if (!store.outcome(e.handle()).committed()) {
                throw e;
            }
        }
    }

    @Override
    public WriterCommitMessage commit() {
        if (!batch.isEmpty()) {
            flush();
        }
        return new Done();
    }

    @Override
    public void abort() {
        batch.clear();
    }

    @Override
    public void close() {
        shared.close();
    }
}
