package io.lhstore.cli.text;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.client.Key;
import io.lhstore.client.admin.KeyInDoubt;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes one JSON object a key. Text stays text; other bytes go into a field whose name ends in "Base64". */
public final class JsonLinesWriter implements Closeable {
    private final JsonGenerator json;

    public JsonLinesWriter(OutputStream out) throws IOException {
        json = new JsonFactoryBuilder().rootValueSeparator("").build().createGenerator(out);
    }

    public void write(Key key, byte[] value) throws IOException {
        begin(key);
        writeField(Field.VALUE, value);
        end();
    }

    /** With no value, so an import refuses it. */
    public void writeKey(Key key) throws IOException {
        begin(key);
        end();
    }

    public void writeDeletion(Key key) throws IOException {
        begin(key);
        json.writeBooleanField("deleted", true);
        end();
    }

    /** The timestamp is a string, as below. The table's name is null for the default one. */
    public void writeDoubt(KeyInDoubt doubt, @Nullable String table) throws IOException {
        begin(doubt.key());
        if (table != null) {
            json.writeStringField("table", table);
        }
        json.writeStringField("cause", doubt.cause().name().toLowerCase(Locale.ROOT));
        if (doubt.transaction() != 0) {
            json.writeStringField("transaction", Long.toString(doubt.transaction()));
        }
        writeValueOrDeletion(doubt.value());
        if (doubt.cause() == KeyInDoubt.Cause.UNDECIDED) {
            json.writeObjectFieldStart("undecided");
            writeValueOrDeletion(doubt.undecidedWrite());
            json.writeEndObject();
        }
        end();
    }

    private void writeValueOrDeletion(Optional<byte[]> value) throws IOException {
        if (value.isPresent()) {
            writeField(Field.VALUE, value.get());
        } else {
            json.writeBooleanField("deleted", true);
        }
    }

    /** Sends on all lines so far. The timestamp is a string, since many readers of JSON round such large numbers. */
    public void writeComplete(long timestamp, String cursor) throws IOException {
        json.writeStartObject();
        json.writeStringField("complete", Long.toString(timestamp));
        json.writeStringField("cursor", cursor);
        end();
        flush();
    }

    public void flush() throws IOException {
        json.flush();
    }

    private void begin(Key key) throws IOException {
        json.writeStartObject();
        writeField(Field.ROW, key.row());
        writeField(Field.COLUMN, key.column());
    }

    private void end() throws IOException {
        json.writeEndObject();
        json.writeRaw('\n');
    }

    @Override
    public void close() throws IOException {
        json.close();
    }

    private void writeField(Field field, byte[] bytes) throws IOException {
        if (isText(bytes)) {
            json.writeFieldName(field.text);
            json.writeUTF8String(bytes, 0, bytes.length);
        } else {
            json.writeBinaryField(field.base64, bytes);
        }
    }

    public static boolean isText(byte[] bytes) {
        for (byte b : bytes) {
            if (b >= 0 && b < ' ' && b != '\t' && b != '\n' && b != '\r') {
                return false;
            }
        }
        return UnsafeByteOperations.unsafeWrap(bytes).isValidUtf8();
    }
}
