package io.lhstore.cli.gateway;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.type.LogicalType;
import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The schemas of openapi.json. Timestamps are strings, since many readers of JSON round such large numbers. */
@SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
final class Bodies {
    /** Enough for the most writes and as many reads. Without it, a body of empty keys would take 20 times its size. */
    private static final long MOST_TOKENS = 24L * Limits.TRANSACTION_KEYS;

    private static final ObjectMapper JSON = JsonMapper.builder(JsonFactory.builder()
                    // By default each thread makes buffers of its own, and here each request has a new thread.
                    .recyclerPool(JsonRecyclerPools.sharedBoundedPool())
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxTokenCount(MOST_TOKENS)
                            .build())
                    .build())
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .defaultPropertyInclusion(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null))
            .withCoercionConfig(
                    LogicalType.Textual,
                    text -> text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
            .build();

    private Bodies() {}

    /** A key, with or without a value. As in {@code export}, each part has one field for text and one for other bytes. */
    record Cell(
            @Nullable String table,
            @Nullable String row,
            byte @Nullable [] rowBase64,
            @Nullable String column,
            byte @Nullable [] columnBase64,
            @Nullable String value,
            byte @Nullable [] valueBase64,
            @Nullable Boolean deleted) {
        static Cell of(@Nullable String table, Key key, byte @Nullable [] value) {
            byte[] row = key.row();
            byte[] column = key.column();
            String rowText = text(row);
            String columnText = text(column);
            String valueText = value == null ? null : text(value);
            return new Cell(
                    table,
                    rowText,
                    rowText == null ? row : null,
                    columnText,
                    columnText == null ? column : null,
                    valueText,
                    valueText == null ? value : null,
                    null);
        }

        private static @Nullable String text(byte[] bytes) {
            return JsonLinesWriter.isText(bytes) ? new String(bytes, StandardCharsets.UTF_8) : null;
        }

        byte[] rowBytes() {
            return either("row", row, rowBase64).orElseThrow(() -> new IllegalArgumentException("a key needs a row"));
        }

        byte[] columnBytes() {
            return either("column", column, columnBase64).orElse(new byte[0]);
        }

        /** Empty for a deletion. */
        Optional<byte[]> written() {
            Optional<byte[]> bytes = either("value", value, valueBase64);
            if (bytes.isPresent() == Boolean.TRUE.equals(deleted)) {
                throw new IllegalArgumentException("a write needs either a value or \"deleted\": true");
            }
            return bytes;
        }

        private static Optional<byte[]> either(String name, @Nullable String text, byte @Nullable [] bytes) {
            if (text != null && bytes != null) {
                throw new IllegalArgumentException("give " + name + " or " + name + "Base64, not both");
            }
            return Optional.ofNullable(text == null ? bytes : Keys.utf8(text));
        }
    }

    record Read(@Nullable String snapshot, @Nullable List<Cell> keys) {}

    record Found(
            String snapshot, List<Cell> entries, @Nullable String next) {}

    record Commit(
            @Nullable String snapshot,
            @Nullable List<Cell> writes,
            @Nullable List<Cell> reads,
            @Nullable List<Cell> listings) {}

    record Settle(@Nullable String handle) {}

    record Outcome(boolean committed, @Nullable String timestamp) {}

    record Failure(
            String error,
            String message,
            @Nullable String reason,
            @Nullable String handle) {}

    static <T> T parse(byte[] body, Class<T> type) {
        try {
            T parsed = JSON.readValue(body, type);
            if (parsed == null) {
                throw new IllegalArgumentException("the body must be a JSON object");
            }
            return parsed;
        } catch (UnrecognizedPropertyException e) {
            throw new IllegalArgumentException("unknown field " + pathOf(e), e);
        } catch (MismatchedInputException e) {
            throw new IllegalArgumentException(
                    e.getPath().isEmpty()
                            ? "the body must be one JSON object"
                            : pathOf(e) + " is not of the type that /v1/openapi.json gives",
                    e);
        } catch (JsonProcessingException e) {
            if (e instanceof StreamConstraintsException || e.getCause() instanceof StreamConstraintsException) {
                throw new LimitExceededException("the body has too many keys, or too long a string");
            }
            throw new IllegalArgumentException("bad JSON: " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new IllegalArgumentException("bad JSON: " + e.getMessage(), e);
        }
    }

    private static String pathOf(JsonMappingException failure) {
        return failure.getPath().stream()
                .map(step -> step.getIndex() < 0 ? "." + step.getFieldName() : "[" + step.getIndex() + "]")
                .collect(Collectors.joining())
                .substring(1);
    }

    static byte[] print(Object body) {
        try {
            return JSON.writeValueAsBytes(body);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
