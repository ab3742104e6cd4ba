package io.lhstore.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.lhstore.client.Key;
import io.lhstore.client.Table;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.ReservedRows;
import java.io.Closeable;
import java.io.Flushable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CodingErrorAction;
import java.util.Base64;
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

    private static final String ONE_OBJECT = "expected one object a line, such as {\"row\":\"a\",\"value\":\"1\"}";

    private final JsonParser json;
    private final Table table;
    private final Flushable round;
    private final CharsetEncoder utf8 = UTF_8.newEncoder();
    private long line;

    /** What follows the latest object, or why it can't be read. */
    private @Nullable JsonToken following;

    private @Nullable JsonProcessingException unreadable;
    private boolean started;

    public JsonLinesReader(InputStream in) throws IOException {
        this(in, Table.DEFAULT, () -> {});
    }

    /** @param round is flushed at each "complete" line of a follower, before the next line is waited for */
    public JsonLinesReader(InputStream in, Table table, Flushable round) throws IOException {
        this(JSON.createParser(new JoinedFiles(new InputStreamReader(in, strictDecoder()))), table, round);
    }

    /** For input that is at hand. The parser then passes over a long string without copying it. */
    public JsonLinesReader(ByteBuffer input, Table table, Flushable round) throws IOException {
        this(parserOf(strictDecoder().decode(input)), table, round);
    }

    private JsonLinesReader(JsonParser json, Table table, Flushable round) {
        this.json = json;
        this.table = table;
        this.round = round;
    }

    /** JSON has no place for a NUL, so the parser stops exactly there. A decoder that throws drops the lines before. */
    private static CharsetDecoder strictDecoder() {
        return UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\0");
    }

    private static JsonParser parserOf(CharBuffer text) throws IOException {
        JoinedFiles.blankMarks(text.array(), 0, text.limit(), true);
        return JSON.createParser(text.array(), 0, text.limit());
    }

    /** The line on which the latest object began, whether it was good or bad. */
    public long line() {
        return line;
    }

    /** At the end, how many the input had. */
    public long lineBreaks() {
        return json.currentLocation().getLineNr() - 1L;
    }

    /** The next key, or null at the end. */
    public @Nullable Cell next() throws IOException {
        Cell cell;
        do {
            cell = nextLine();
        } while (cell == null && (following != null || unreadable != null));
        return cell;
    }

    /** Null for a line without a key, and at the end. */
    private @Nullable Cell nextLine() throws IOException {
        try {
            if (!started) {
                started = true;
                advance();
            }
            line = followingLine();
            if (unreadable != null) {
                throw unreadable;
            } else if (following == null) {
                return null;
            } else if (following != JsonToken.START_OBJECT) {
                throw new BadInputException(ONE_OBJECT);
            }
            Cell cell = readObject();
            // An unescaped quote can end an object early, so it counts only if nothing follows on its line.
            int lastLine = json.currentLocation().getLineNr();
            advance();
            if (followingLine() == lastLine && unreadable != null) {
                throw unreadable;
            } else if (followingLine() == lastLine && following != null) {
                throw new BadInputException(ONE_OBJECT);
            }
            return cell;
        } catch (StreamConstraintsException e) {
            throw new BadInputException(
                    "the line is too long: a value has at most %,d bytes".formatted(Limits.VALUE_BYTES));
        } catch (JsonProcessingException e) {
            if (e.getOriginalMessage().contains("code 0)")) {
                throw new BadInputException("Invalid UTF-8, or a NUL: save the file as UTF-8");
            } else if (e.getOriginalMessage().contains("0xfeff)")) {
                throw new BadInputException(
                        "a byte-order mark is inside the line: end each file with a line break before joining them");
            }
            // What follows the first clause of Jackson's message is advice for programmers.
            throw new BadInputException(
                    "not valid JSON: " + e.getOriginalMessage().split(": | \\(start ", 2)[0]);
        }
    }

    @Override
    public void close() throws IOException {
        json.close();
    }

    /** The parser reads the line break after a number with it. */
    private int followingLine() {
        return (unreadable == null ? json.currentTokenLocation() : json.currentLocation()).getLineNr();
    }

    private void advance() throws IOException {
        try {
            following = json.nextToken();
        } catch (JsonProcessingException e) {
            unreadable = e;
        }
    }

    private @Nullable Cell readObject() throws IOException {
        Map<Field, byte[]> fields = new EnumMap<>(Field.class);
        boolean deleted = false;
        boolean complete = false;
        for (String name; (name = json.nextFieldName()) != null; ) {
            if (name.equals("deleted")) {
                if (json.nextToken() != JsonToken.VALUE_TRUE) {
                    throw new BadInputException("\"deleted\" must be true, or be left out");
                }
                deleted = true;
                continue;
            } else if (name.equals("complete") || name.equals("cursor")) {
                expectString(name);
                complete = true;
                continue;
            }
            Field field = Field.named(name);
            expectString(name);
            byte[] bytes = name.equals(field.text) ? readText(name) : readBase64(name);
            if (bytes.length > field.limit) {
                throw new BadInputException(
                        "the %s has %,d bytes, and the limit is %,d".formatted(field.text, bytes.length, field.limit));
            }
            if (fields.put(field, bytes) != null) {
                throw new BadInputException("the " + field.text + " is given twice");
            }
        }
        if (complete && (deleted || !fields.isEmpty())) {
            throw new BadInputException("\"complete\" and \"cursor\" belong on a line of their own");
        } else if (complete) {
            round.flush();
            return null;
        } else if (deleted && fields.containsKey(Field.VALUE)) {
            throw new BadInputException("a deleted key has no value");
        }
        Key key = table.key(required(fields, Field.ROW), fields.getOrDefault(Field.COLUMN, new byte[0]));
        try {
            ReservedRows.refuse(key.encoded());
        } catch (IllegalArgumentException e) {
            throw new BadInputException(String.valueOf(e.getMessage()));
        }
        return new Cell(key, deleted ? null : required(fields, Field.VALUE));
    }

    private void expectString(String name) throws IOException {
        if (json.nextToken() != JsonToken.VALUE_STRING) {
            throw new BadInputException("\"" + name + "\" must be a string, in quotes");
        }
        JSON.streamReadConstraints().validateStringLength(json.getTextLength());
    }

    /** Either alphabet, in any lines. A space may be a lost "+", so it is not skipped. */
    private byte[] readBase64(String name) throws IOException {
        String text = json.getText();
        byte[] bytes = decode(text);
        if (bytes == null) {
            text = text.replace("\n", "").replace("\r", "").replace('-', '+').replace('_', '/');
            bytes = decode(text);
        }
        if (bytes == null) {
            throw new BadInputException("\"" + name + "\" is not base64, which has only letters, digits and + / or - _,"
                    + " and = only to fill its last group of four");
        }
        // The decoder does without padding, so a value that was cut off would read as a shorter one.
        if (text.length() % 4 != 0) {
            throw new BadInputException(
                    "\"" + name + "\" is cut short, or lacks the = that fills its last group of four");
        }
        return bytes;
    }

    private static byte @Nullable [] decode(String base64) {
        try {
            return Base64.getDecoder().decode(base64);
        } catch (IllegalArgumentException e) {
            return null;
        }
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
