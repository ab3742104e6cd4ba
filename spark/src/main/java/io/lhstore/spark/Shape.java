package io.lhstore.spark;

import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * How a frame's fields stand for keys. Spark's strings carry any bytes, so no name is changed.
 *
 * @param columns those that have a field each, in a record for each row. With none, there is a record for each key.
 */
record Shape(StructType schema, List<String> columns) implements Serializable {
    static final String ROW = "row";
    static final String COLUMN = "column";
    static final String VALUE = "value";

    static StructType schemaFor(List<String> columns) {
        StructType schema = new StructType().add(ROW, DataTypes.StringType, false);
        if (columns.isEmpty()) {
            return schema.add(COLUMN, DataTypes.StringType, false).add(VALUE, DataTypes.BinaryType, false);
        }
        for (String column : columns) {
            schema = schema.add(column, DataTypes.BinaryType);
        }
        return schema;
    }

    /** Throws {@link IllegalArgumentException} unless every field has a meaning and a type that fits. */
    static Shape of(StructType schema, List<String> named, boolean writes) {
        List<String> fields = List.of(schema.fieldNames());
        String row = spelling(ROW, fields);
        String column = spelling(COLUMN, fields);
        List<String> others = fields.stream().filter(name -> !name.equals(row)).toList();
        boolean isOfKeys = named.isEmpty() && fields.contains(column);
        List<String> needed = isOfKeys ? List.of(column, spelling(VALUE, fields)) : named.isEmpty() ? others : named;
        if (others.size() != fields.size() - 1
                || others.isEmpty()
                || !others.stream()
                        .sorted()
                        .toList()
                        .equals(needed.stream().distinct().sorted().toList())) {
            throw new IllegalArgumentException("lhstore needs the fields row, column and value, or row and a field for"
                    + " each column" + (named.isEmpty() ? "" : " of " + named) + ", not " + fields);
        }
        for (StructField field : schema.fields()) {
            DataType type = field.dataType();
            boolean printable = type instanceof NumericType || type instanceof BooleanType;
            if (!(type instanceof StringType || type instanceof BinaryType || (writes && printable))) {
                throw new IllegalArgumentException(
                        "the field " + field.name() + " is " + type.simpleString() + ": make it string or binary");
            }
        }
        return new Shape(schema, isOfKeys ? List.of() : others);
    }

    /** How the frame spells {@link #ROW}, {@link #COLUMN} or {@link #VALUE}, since Spark ignores case. */
    String nameOf(String role) {
        return spelling(role, List.of(schema.fieldNames()));
    }

    /** Of the same field, or -1. */
    int indexOf(String role) {
        return List.of(schema.fieldNames()).indexOf(nameOf(role));
    }

    private static String spelling(String role, List<String> fields) {
        return fields.contains(role)
                ? role
                : fields.stream().filter(role::equalsIgnoreCase).findFirst().orElse(role);
    }

    static Object toField(byte[] bytes, DataType type) {
        return type instanceof StringType ? UTF8String.fromBytes(bytes) : bytes;
    }

    /** A copy, since Spark uses a record's memory again. Numbers become their text. */
    static byte[] toBytes(InternalRow record, int field, DataType type) {
        if (type instanceof StringType) {
            return record.getUTF8String(field).getBytes().clone();
        }
        return type instanceof BinaryType
                ? record.getBinary(field).clone()
                : utf8(record.get(field, type).toString());
    }

    static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
