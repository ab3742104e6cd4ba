package io.lhstore.spark;

import java.util.Map;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableProvider;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** What {@code format("lhstore")} finds. */
public final class LhstoreSource implements TableProvider, DataSourceRegister {
    @Override
    public String shortName() {
        return "lhstore";
    }

    /** So that a write gets its own frame's fields. */
    @Override
    public boolean supportsExternalMetadata() {
        return true;
    }

    @Override
    public StructType inferSchema(CaseInsensitiveStringMap options) {
        return Shape.schemaFor(Options.of(options).columns());
    }

    @Override
    public Table getTable(StructType schema, Transform[] partitioning, Map<String, String> options) {
        return new SparkTable(new CaseInsensitiveStringMap(options), schema);
    }
}
