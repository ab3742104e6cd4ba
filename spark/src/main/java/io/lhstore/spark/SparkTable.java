package io.lhstore.spark;

import java.util.Objects;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/** What one {@code load()} or {@code save()} works on. All its reads are of one snapshot. */
final class SparkTable implements SupportsRead, SupportsWrite {
    private final CaseInsensitiveStringMap given;
    private final Options options;
    private final StructType schema;
    private @Nullable Pinned snapshot;

    SparkTable(CaseInsensitiveStringMap given, StructType schema) {
        this.given = given;
        options = Options.of(given);
        this.schema = schema;
        if (options.hold() == null) {
            Callers.refuseLoadBySparkConnect();
            Callers.refuseViewOfQuery();
        }
    }

    @Override
    public String name() {
        return "lhstore:" + Objects.requireNonNullElse(options.table(), "default");
    }

    @Override
    @SuppressWarnings("deprecation") // Spark 3.5 has nothing else.
    public StructType schema() {
        if (options.hold() == null) {
            Callers.refuseViewOfFrame();
        }
        return schema;
    }

    @Override
    public Set<TableCapability> capabilities() {
        return Set.of(TableCapability.BATCH_READ, TableCapability.BATCH_WRITE);
    }

    @Override
    public synchronized ScanBuilder newScanBuilder(CaseInsensitiveStringMap ofQuery) {
        requireSame(ofQuery);
        Shape shape = Shape.of(schema, options.columns(), false);
        if (snapshot == null) {
            snapshot = Keeper.pin(options);
        }
        return new Reading(options, shape, snapshot);
    }

    @Override
    public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
        requireSame(info.options());
        Shape shape = Shape.of(info.schema(), options.columns(), true);
        return new WriteBuilder() {
            @Override
            public Write build() {
                return new Write() {
                    @Override
                    public BatchWrite toBatch() {
                        return new Writing(options, shape);
                    }
                };
            }
        };
    }

    /** A query may give options to a table of Spark's catalog. To ignore one could read the wrong snapshot. */
    private void requireSame(CaseInsensitiveStringMap ofQuery) {
        ofQuery.forEach((name, value) -> {
            if (!value.equals(given.get(name))) {
                throw new IllegalArgumentException("give the option '" + name + "' where the table or view is created");
            }
        });
    }
}
