package io.lhstore.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.lhstore.client.Key;
import io.lhstore.protocol.Limits;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetEncoder;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what {@link JsonLinesWriter} writes. It refuses whatever it would have to guess at or drop. */
public final class JsonLinesReader implements Closeable {
    /** No field is longer, so that a longer string is given up before it fills the heap. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(2 * Limits.VALUE_BYTES)
                    .build())
            .build();

    private final JsonParser json;
    private final CharsetEncoder utf8 = UTF_8.newEncoder();
    private long line;

    public JsonLinesReader(InputStream in) throws IOException {
        json = JSON.createParser(in);
    }

    /** The line on which the latest object began, whether it was good or bad. */
    public long line() {
        return line;
    }

    /** The next key, or null at the end. */
    public @Nullable Cell next() throws IOException {
        try {
            JsonToken first;
            try {
                first = json.nextToken();
            } finally {
                line = json.currentLocation().getLineNr();
            }
            if (first == null) {
                return null;
            }
            if (first != JsonToken.START_OBJECT) {
                throw new BadInputException("expected one object a line, such as {\"row\":\"a\",\"value\":\"1\"}");
            }
            return readObject();
        } catch (StreamConstraintsException e) {
            throw new BadInputException(
                    "the line is too long: a value has at most %,d bytes".formatted(Limits.VALUE_BYTES));
        } catch (JsonProcessingException e) {
            // What follows the first clause of Jackson's message is advice for programmers.
            throw new BadInputException(
                    "not valid JSON: " + e.getOriginalMessage().split(": | \\(start ", 2)[0]);
        }
    }

    @Override
    public void close() throws IOException {
        json.close();
    }

    private Cell readObject() throws IOException {
        Map<Field, byte[]> fields = new EnumMap<>(Field.class);
        for (String name; (name = json.nextFieldName()) != null; ) {
            Field field = Field.named(name);
            if (json.nextToken() != JsonToken.VALUE_STRING) {
                throw new BadInputException("\"" + name + "\" must be a string, in quotes");
            }
            byte[] bytes = name.equals(field.text) ? readText(name) : readBase64();
            if (bytes.length > field.limit) {
                throw new BadInputException(
                        "the %s has %,d bytes, and the limit is %,d".formatted(field.text, bytes.length, field.limit));
            }
            if (fields.put(field, bytes) != null) {
                throw new BadInputException("the " + field.text + " is given twice");
            }
        }
        Key key = Key.of(required(fields, Field.ROW), fields.getOrDefault(Field.COLUMN, new byte[0]));
        return new Cell(key, required(fields, Field.VALUE));
    }

    /** Decoding straight from the input would escape the limit on strings. */
    private byte[] readBase64() throws IOException {
        json.finishToken();
        return json.getBinaryValue();
    }

    private byte[] readText(String name) throws IOException {
        try {
            ByteBuffer bytes =
                    utf8.encode(CharBuffer.wrap(json.getTextCharacters(), json.getTextOffset(), json.getTextLength()));
            byte[] text = new byte[bytes.remaining()];
            bytes.get(text);
            return text;
        } catch (CharacterCodingException e) {
            throw new BadInputException("\"" + name + "\" holds half of a surrogate pair: put bytes that are not"
                    + " text in \"" + name + "Base64\"");
        }
    }

    private static byte[] required(Map<Field, byte[]> fields, Field field) {
        byte[] bytes = fields.get(field);
        if (bytes == null) {
            throw new BadInputException("\"" + field.text + "\" is missing");
        }
        return bytes;
    }
}
