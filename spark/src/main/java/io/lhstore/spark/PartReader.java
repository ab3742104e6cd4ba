package io.lhstore.spark;

import io.lhstore.client.Entry;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Table;
import io.lhstore.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** One task's part of a scan. A row is never divided, and its keys come together. */
final class PartReader implements PartitionReader<InternalRow> {
    record Part(int number, int count) implements InputPartition {}

    /** Spark keeps this with all that it may have to compute again, and so the snapshot stays readable. */
    record Plan(
            Options options,
            Pinned snapshot,
            Shape shape,
            StructType wanted,
            String rowPrefix,
            boolean isOneRow,
            String columnPrefix)
            implements PartitionReaderFactory {
        @Override
        public PartitionReader<InternalRow> createReader(InputPartition part) {
            SharedStore shared = SharedStore.use(options.access());
            try {
                return new PartReader(this, (Part) part, shared);
            } catch (RuntimeException e) {
                shared.close();
                throw e;
            }
        }
    }

    private final SharedStore shared;
    private final Snapshot snapshot;
    private final Iterator<Entry> entries;
    private final StructField[] fields;
    private final int rowField;
    private final int columnField;
    private final int valueField;

    /** By each of the shape's columns: its field, or -1 if that is not wanted. */
    private final Map<ByteBuffer, Integer> columnFields = new HashMap<>();

    private @Nullable Object[] values;
    private @Nullable Entry ahead;

    private PartReader(Plan plan, Part part, SharedStore shared) {
        this.shared = shared;
        fields = plan.wanted.fields();
        values = new Object[fields.length];
        List<String> names = List.of(plan.wanted.fieldNames());
        rowField = names.indexOf(plan.shape.nameOf(Shape.ROW));
        columnField = names.indexOf(plan.shape.nameOf(Shape.COLUMN));
        valueField = names.indexOf(plan.shape.nameOf(Shape.VALUE));
        plan.shape.columns().forEach(name -> columnFields.put(ByteBuffer.wrap(Shape.utf8(name)), names.indexOf(name)));
        snapshot = shared.store().snapshotAt(plan.snapshot.timestamp());
        try {
            entries = read(plan, part, snapshot);
        } catch (RuntimeException e) {
            snapshot.close();
            throw e;
        }
    }

    private static Iterator<Entry> read(Plan plan, Part part, Snapshot snapshot) {
        plan.snapshot.requireHistoryOf(snapshot);
        Table table = plan.snapshot.table();
        Scan scan = table.scan()
                .part(part.number, part.count)
                .rowPrefix(plan.rowPrefix)
                .columnPrefix(plan.columnPrefix);
        List<String> columns = plan.shape.columns();
        if (!columns.isEmpty() && columns.size() <= Limits.COLUMN_PREFIXES) {
            scan = scan.columnPrefixes(columns.toArray(String[]::new));
        }
        return (plan.isOneRow
                        ? snapshot.list(table, plan.rowPrefix, plan.columnPrefix)
                        : snapshot.scan(plan.rowPrefix.isEmpty() ? scan.inHashOrder() : scan))
                .filter(entry -> !Writing.isMark(entry.key()))
                .iterator();
    }

    @Override
    public boolean next() {
        values = new Object[fields.length];
        if (!columnFields.isEmpty()) {
            return nextRow();
        } else if (!entries.hasNext()) {
            return false;
        }
        Entry entry = entries.next();
        set(rowField, entry.key().row());
        set(columnField, entry.key().column());
        set(valueField, entry.value());
        return true;
    }

    private boolean nextRow() {
        byte[] row = null;
        while (ahead != null || entries.hasNext()) {
            Entry entry = ahead == null ? entries.next() : ahead;
            ahead = null;
            Integer field = columnFields.get(ByteBuffer.wrap(entry.key().column()));
            if (field != null && row != null && !Arrays.equals(row, entry.key().row())) {
                ahead = entry;
                break;
            } else if (field != null) {
                row = entry.key().row();
                set(rowField, row);
                set(field, entry.value());
            }
        }
        return row != null;
    }

    private void set(int field, byte[] bytes) {
        if (field >= 0) {
            values[field] = Shape.toField(bytes, fields[field].dataType());
        }
    }

    @Override
    public InternalRow get() {
        return new GenericInternalRow(values);
    }

    @Override
    public void close() {
        snapshot.close();
        shared.close();
    }
}
