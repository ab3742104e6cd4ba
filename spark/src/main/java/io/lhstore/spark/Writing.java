package io.lhstore.spark;

import io.lhstore.client.Key;
import io.lhstore.client.Table;
import java.util.Arrays;
import java.util.UUID;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;

/**
 * One write, on the driver. Tasks may be repeated, since they only put values. But one that Spark has given up may go on
 * after the write has ended, and overwrite later work. So a <em>mark</em> exists while the write lasts, and every task's
 * transaction depends on it.
 */
final class Writing implements BatchWrite {
    private static final byte[] MARKS = Shape.utf8("spark#writes");

    private final Options options;
    private final Shape shape;
    private final String id = UUID.randomUUID().toString();
    private final Table table;

    Writing(Options options, Shape shape) {
        this.options = options;
        this.shape = shape;
        try (SharedStore shared = SharedStore.use(options.access())) {
            table = options.tableIn(shared.store());
        }
    }

    static Key mark(String id) {
        return Key.of(MARKS, Shape.utf8(id));
    }

    static boolean isMark(Key key) {
        return key.tableId() == Table.DEFAULT.id() && Arrays.equals(key.row(), MARKS);
    }

    @Override
    public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
        try (SharedStore shared = SharedStore.use(options.access())) {
            PartWriter.commit(shared.store(), tx -> tx.put(mark(id), new byte[0]));
        }
        return new PartWriter.Plan(options, shape, table, id);
    }

    /** All attempts at a part may finish. */
    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    @Override
    public void commit(WriterCommitMessage[] none) {
        try (SharedStore shared = SharedStore.use(options.access())) {
            PartWriter.commit(shared.store(), tx -> tx.delete(mark(id)));
        }
    }

    /** What has been written stays. */
    @Override
    public void abort(WriterCommitMessage[] none) {
        commit(none);
    }
}
