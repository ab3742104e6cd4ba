package io.lhstore.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One whole request. In its path and query each character stands for a byte, as in ISO 8859-1.
 *
 * @param caller absent without TLS
 * @param room must be told of what is fetched for the answer
 * @param arrivedNanos by {@link System#nanoTime}
 * @param isAwaited whether the caller is still connected
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Exchange(
        String method,
        String uri,
        byte[] body,
        @Nullable X509Certificate caller,
        Room.Share room,
        long arrivedNanos,
        BooleanSupplier isAwaited) {
    /** A status, and a body of that media type. */
    public record Answer(int status, String type, byte[] body) {}

    /** The parts between slashes, decoded. Throws {@link IllegalArgumentException} for a bad escape, as does the query. */
    public List<String> path() {
        return Arrays.stream(decoder(uri).rawPath().split("/", -1))
                .skip(1)
                .map(part -> decoder(part).path())
                .toList();
    }

    public Map<String, String> query() {
        Map<String, String> query = new HashMap<>();
        decoder(uri).parameters().forEach((name, values) -> {
            if (values.size() > 1) {
                throw new IllegalArgumentException("the parameter '" + name + "' is given twice");
            }
            query.put(name, values.getFirst());
        });
        return query;
    }

    private static QueryStringDecoder decoder(String text) {
        // Netty would drop all from a # on, and so take one name for another.
        return new QueryStringDecoder(text.replace("#", "%23"), ISO_8859_1, true, Integer.MAX_VALUE, true);
    }
}
