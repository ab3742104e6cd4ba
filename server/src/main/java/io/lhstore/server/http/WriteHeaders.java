package io.lhstore.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The headers that change what a write means. To ignore one would store what the caller did not ask for. */
final class WriteHeaders {
    private static final List<String> CONDITIONS = List.of("If-Match", "If-None-Match", "If-Unmodified-Since");

    private WriteHeaders() {}

    /** Why the request can't be served as it was meant, or null. */
    static @Nullable String problem(HttpRequest request) {
        HttpMethod method = request.method();
        boolean hasBody = method.equals(HttpMethod.PUT) || method.equals(HttpMethod.POST);
        if (!hasBody && !method.equals(HttpMethod.DELETE)) {
            return null;
        }
        HttpHeaders headers = request.headers();
        for (String condition : CONDITIONS) {
            if (headers.contains(condition)) {
                return condition + " is not supported: for a conditional write, use /v1/read and /v1/commit";
            }
        }
        if (headers.contains("Content-Range") || headers.contains("Range")) {
            return "a write can't have a range: send the whole value";
        } else if (!hasOnly(headers, "Content-Encoding", "identity")
                || !hasOnly(headers, "Transfer-Encoding", "chunked")) {
            return "a body can't have a Content-Encoding, or any Transfer-Encoding but chunked: send the plain bytes";
        } else if (hasBody && !HttpUtil.isContentLengthSet(request) && !HttpUtil.isTransferEncodingChunked(request)) {
            return "a " + method + " needs a Content-Length, which is 0 for an empty value, or chunks";
        }
        return null;
    }

    private static boolean hasOnly(HttpHeaders headers, String name, String value) {
        return headers.getAll(name).stream().allMatch(value::equalsIgnoreCase);
    }
}
