package io.lhstore.spark;

import io.lhstore.protocol.Limits;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownFilters;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.sources.EqualTo;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.StringStartsWith;
import org.apache.spark.sql.types.StructType;

/** Plans one scan, on the driver. The nodes narrow it by prefixes, and Spark still applies every filter. */
final class Reading implements SupportsPushDownFilters, SupportsPushDownRequiredColumns, Scan, Batch {
    private final Options options;
    private final Shape shape;
    private final Pinned snapshot;
    private StructType wanted;
    private Filter[] pushed = {};
    private String rowPrefix = "";
    private boolean isOneRow;
    private String columnPrefix;

    Reading(Options options, Shape shape, Pinned snapshot) {
        this.options = options;
        this.shape = shape;
        this.snapshot = snapshot;
        wanted = shape.schema();
        // Of all columns, since a row with any of them has a record, whichever are wanted.
        columnPrefix = shape.columns().stream().reduce(Reading::commonPrefix).orElse("");
    }

    private static String commonPrefix(String one, String other) {
        int[] points = one.codePoints().toArray();
        int length = Arrays.mismatch(points, other.codePoints().toArray());
        return length < 0 ? one : new String(points, 0, length);
    }

    @Override
    public Filter[] pushFilters(Filter[] filters) {
        pushed = Arrays.stream(filters).filter(this::narrows).toArray(Filter[]::new);
        return filters;
    }

    private boolean narrows(Filter filter) {
        if (filter instanceof StringStartsWith start) {
            return narrow(start.attribute(), start.value(), false);
        }
        return filter instanceof EqualTo equal
                && equal.value() instanceof String name
                && narrow(equal.attribute(), name, true);
    }

    private boolean narrow(String field, String prefix, boolean isWhole) {
        // Spark has put that character for bytes that are not UTF-8. And the client refuses what no name is as long as.
        if (prefix.contains("\uFFFD") || Shape.utf8(prefix).length > Math.min(Limits.ROW_BYTES, Limits.COLUMN_BYTES)) {
            return false;
        } else if (field.equals(shape.nameOf(Shape.ROW)) && !isOneRow && prefix.startsWith(rowPrefix)) {
            rowPrefix = prefix;
            isOneRow = isWhole;
            return true;
        } else if (field.equals(shape.nameOf(Shape.COLUMN))
                && shape.columns().isEmpty()
                && prefix.startsWith(columnPrefix)) {
            columnPrefix = prefix;
            return true;
        }
        return false;
    }

    @Override
    public Filter[] pushedFilters() {
        return pushed;
    }

    @Override
    public void pruneColumns(StructType required) {
        wanted = required;
    }

    @Override
    public Scan build() {
        return this;
    }

    @Override
    public StructType readSchema() {
        return wanted;
    }

    @Override
    public String description() {
        return "lhstore at " + snapshot.timestamp() + ", PushedFilters: " + Arrays.toString(pushed);
    }

    @Override
    public Batch toBatch() {
        return this;
    }

    @Override
    public InputPartition[] planInputPartitions() {
        // Each part of a scan in order passes all the prefix's names on its nodes.
        int buckets = snapshot.table().ordered() && !rowPrefix.isEmpty() ? 1 : snapshot.buckets();
        int usual = Math.max(buckets, SparkContext.getOrCreate().defaultParallelism());
        int parts = isOneRow ? 1 : options.parts() > 0 ? options.parts() : usual;
        return IntStream.rangeClosed(1, parts)
                .mapToObj(number -> new PartReader.Part(number, parts))
                .toArray(InputPartition[]::new);
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        return new PartReader.Plan(options, snapshot, shape, wanted, rowPrefix, isOneRow, columnPrefix);
    }
}
