package io.lhstore.cli.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lhstore.cli.shared.ScanOptions;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.StoreException;
import io.lhstore.client.Table;
import io.lhstore.client.UnavailableException;
import io.lhstore.server.http.Exchange;
import io.lhstore.server.http.Exchange.Answer;
import io.lhstore.server.http.HttpService;
import io.lhstore.server.monitor.AgentPages;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns a request into a call, and its result or failure into an answer. */
final class Routes implements HttpService.Api {
    private static final String JSON = "application/json";

    private static final Map<Integer, String> ERRORS = Map.of(
            400, "bad_request",
            403, "refused",
            404, "not_found",
            405, "bad_method",
            409, "conflict",
            410, "too_old",
            413, "too_large",
            500, "internal",
            503, "unavailable",
            504, "unknown");

    private final Callers callers;
    private final LongAdder answers = new LongAdder();
    private final Map<Integer, LongAdder> failures =
            ERRORS.keySet().stream().collect(Collectors.toMap(status -> status, _ -> new LongAdder()));

    Routes(Callers callers) {
        this.callers = callers;
    }

    @Override
    public Answer answer(Exchange request) {
        try {
            Answer answer = route(request);
            answers.add(answer.status() == 200 ? 1 : 0);
            return answer;
        } catch (CommitUnknownException e) {
            return failure(504, e, e.handle());
        } catch (RuntimeException | OutOfMemoryError e) {
            return failure(statusOf(e), e, null);
        }
    }

    private static int statusOf(Throwable failure) {
        return switch (failure) {
            case LimitExceededException _ -> 413;
            case IllegalArgumentException _ -> 400;
            case RefusedException _ -> 403;
            case ConflictException _ -> 409;
            case SnapshotTooOldException _ -> 410;
            case UnavailableException _ -> 503;
            default -> 500;
        };
    }

    private Answer route(Exchange request) {
        List<String> path = request.path();
        boolean isRows = path.size() > 2 && path.subList(0, 2).equals(List.of("v1", "rows"));
        if (isRows && path.size() == 4) {
            return key(request, bytes(path.get(2)), bytes(path.get(3)));
        } else if (isRows && path.size() == 3) {
            return only("GET", request, () -> {
                Map<String, String> query = query(request, "table", "snapshot", "page", "limit", "columnPrefix");
                byte[] prefix = bytes(query.getOrDefault("columnPrefix", ""));
                return json(request, calls -> page(calls, query).list(bytes(path.get(2)), prefix));
            });
        } else if (isRows) {
            return refusal(400, "write a slash in a row or column as %2F");
        }
        return switch (String.join("/", path)) {
            case "v1/scan" -> only("GET", request, () -> scan(request));
            case "v1/read" -> post(request, Bodies.Read.class, Calls::read);
            case "v1/commit" -> post(request, Bodies.Commit.class, Calls::commit);
            case "v1/outcome" -> post(request, Bodies.Settle.class, Calls::settle);
            case "v1/openapi.json" -> only("GET", request, Routes::document);
            case "health" -> new Answer(200, "text/plain", bytes("ok\n"));
            case "metrics" -> new Answer(200, "text/plain; version=0.0.4", AgentPages.metrics("gateway", figures()));
            // Not 404, which a caller would take for an absent key.
            default -> refusal(400, "there is no such call: see /v1/openapi.json");
        };
    }

    private Answer key(Exchange request, byte[] row, byte[] column) {
        boolean reads = request.method().equals("GET") || request.method().equals("HEAD");
        Map<String, String> query = reads ? query(request, "table", "snapshot") : query(request, "table");
        Function<Calls, Key> key = calls -> calls.key(query.get("table"), row, column);
        return switch (request.method()) {
            case "GET", "HEAD" ->
                callers.serve(request, calls -> calls.get(key.apply(calls), query.get("snapshot")))
                        .map(value -> new Answer(200, "application/octet-stream", value))
                        .orElseGet(() -> refusal(404, "the key has no value"));
            case "PUT" -> json(request, calls -> calls.write(key.apply(calls), Optional.of(request.body())));
            case "DELETE" -> json(request, calls -> calls.write(key.apply(calls), Optional.empty()));
            default -> refusal(405, "use GET, PUT or DELETE");
        };
    }

    private Answer scan(Exchange request) {
        Map<String, String> query = query(
                request, "table", "snapshot", "page", "limit", "rowPrefix", "fromRow", "toRow", "columnPrefix", "part");
        Scan rows = ScanOptions.inPart(query.getOrDefault("part", "1/1"), Scan.all()::part)
                .rowPrefix(bytes(query.getOrDefault("rowPrefix", "")));
        String from = query.get("fromRow");
        String to = query.get("toRow");
        Function<Table, Scan> range = table -> {
            Scan above = from == null ? rows.table(table) : rows.table(table).fromRow(bytes(from));
            return to == null ? above : above.toRow(bytes(to));
        };
        return json(request, calls -> page(calls, query).scan(range, bytes(query.getOrDefault("columnPrefix", ""))));
    }

    private static Page page(Calls calls, Map<String, String> query) {
        String limit = query.getOrDefault("limit", Integer.toString(Page.DEFAULT_KEYS));
        if (!limit.matches("[1-9][0-9]{0,8}") || Integer.parseInt(limit) > Page.MOST_KEYS) {
            throw new IllegalArgumentException("limit must be from 1 to " + Page.MOST_KEYS);
        }
        return new Page(calls, query.get("table"), query.get("snapshot"), query.get("page"), Integer.parseInt(limit));
    }

    private <T> Answer post(Exchange request, Class<T> type, BiFunction<Calls, T, Object> call) {
        return only("POST", request, () -> {
            var _ = query(request);
            T body = Bodies.parse(request.body(), type);
            return json(request, calls -> call.apply(calls, body));
        });
    }

    private Answer only(String method, Exchange request, Supplier<Answer> answer) {
        return request.method().equals(method) ? answer.get() : refusal(405, "use " + method);
    }

    private Answer json(Exchange request, Function<Calls, Object> call) {
        return new Answer(200, JSON, Bodies.print(callers.serve(request, call)));
    }

    /** A mistyped parameter could send a write to the wrong table. */
    private static Map<String, String> query(Exchange request, String... known) {
        Map<String, String> query = request.query();
        for (String name : query.keySet()) {
            if (!List.of(known).contains(name)) {
                throw new IllegalArgumentException("this call has no parameter '" + name + "'");
            }
        }
        return query;
    }

    private static byte[] bytes(String decoded) {
        return decoded.getBytes(ISO_8859_1);
    }

    private static Answer document() {
        try (InputStream in = Objects.requireNonNull(Routes.class.getResourceAsStream("openapi.json"))) {
            return new Answer(200, JSON, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Map<String, Number> figures() {
        Map<String, Number> figures = new TreeMap<>(Map.of("ok_total", answers.sum()));
        failures.forEach((status, count) -> figures.put(ERRORS.get(status) + "_total", count.sum()));
        return figures;
    }

    @Override
    public Answer refusal(int status, String message) {
        return failure(status, message, null, null);
    }

    private Answer failure(int status, Throwable failure, @Nullable String handle) {
        String reason = failure instanceof StoreException known ? known.reason().orElse(null) : null;
        return failure(
                status, status == 500 ? failure.toString() : String.valueOf(failure.getMessage()), reason, handle);
    }

    private Answer failure(int status, String message, @Nullable String reason, @Nullable String handle) {
        Objects.requireNonNull(failures.get(status)).increment();
        String error = Objects.requireNonNull(ERRORS.get(status));
        return new Answer(status, JSON, Bodies.print(new Bodies.Failure(error, message, reason, handle)));
    }
}
