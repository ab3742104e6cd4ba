package io.lhstore.simulator.rights;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request with any value in any field costs only itself. A node that throws fails the test. */
class ExtremeRequestsTest extends Script {
    private static final int DEEPEST = 5;

    @Test
    void aTableSinceANegativeVersionIsRefused() {
        start(3, 1);
        Request.Builder fetch = Request.newBuilder();
        fetch.getFetchTableBuilder().setSince(-1);

        assertThat(await(ask(leader(0), fetch)).getCode()).isEqualTo(Response.Code.INVALID);
    }

    /** Each is a sound request, of which one field at a time is changed. KEY is a key, and NOW a new timestamp. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "get {}",
                "scan { limit: 10 }",
                "scan { limit: 10 replica_index: 1 }",
                "scan { limit: 10 filter { undo: true } }",
                "scan { limit: 10 filter { digest: true } }",
                "changes { limit: 10 since: 1 }",
                "prewrite { primary: KEY value: 'v' }",
                "commit { commit: NOW }",
                "commit { commit: NOW secondary: true }",
                "rollback {}",
                "check {}",
                "renew {}",
                "turn {}",
                "timestamps { count: 1 }",
                "fetch_table {}",
                "fetch_table { page: 0 }",
                "inspect {}",
                "take_work { observer: 'o' worker: 1 limit: 1 }",
                "enlist { observer: 'o' worker: 1 }",
                "ask_backlog {}",
                "ask_backlog { list: true }",
                "load {}",
                "coordinate { timeout_millis: 500 ticket: NOW read { keys { encoded: KEY } } }",
                "coordinate { timeout_millis: 500 page { limit: 10 } }",
                "coordinate { timeout_millis: 500 page { limit: 10 since: 1 } }",
                "coordinate { timeout_millis: 500 commit { writes { key { encoded: KEY } value: 'v' } } }",
                "coordinate { timeout_millis: 500 outcome { primary { encoded: KEY } } }",
                "admin { hold { name: 'h' timestamp: NOW millis: 1000 } }",
                "admin { define_observer { name: 'p' } }",
                "admin { job { submit { sweep { task { row_prefix: 'none' } } } } }",
                "admin { init {} }",
                "admin { recover {} }",
            })
    void noValueEndsANode(String sound) throws Exception {
        start(3, 2);
        put("kept/", "before");
        send(parse("admin { define_observer { name: 'o' column_prefix: '' } }", "a/").toBuilder());
        int count = variants(parse(sound, "a/"), 0).size();

        for (int i = 0; i < count; i++) {
            for (Host host : cluster.running()) {
                String key = "k" + i + host.port().endpoint().name() + "/";
                Request request = parse(sound, key);
                if (request.hasCommit()) {
                    send(prewrite(key, request.getTimestamp(), key, "v"));
                }
                Request variant = (Request) variants(request, 0).get(i);
                try {
                    var _ = ask(host, variant.toBuilder());
                    world.run(20 * MILLI);
                } catch (RuntimeException | Error e) {
                    throw new AssertionError("after " + variant.toString().replaceAll("\\s+", " "), e);
                }
            }
        }

        seconds(5);
        assertThat(get("kept/")).isEqualTo("before");
        put("kept/", "after");
    }

    private Request parse(String text, String key) throws TextFormat.ParseException {
        long start = timestamp();
        String filled = ("key: KEY timestamp: " + start + " " + text)
                .replace("NOW", Long.toString(timestamp()))
                .replace("KEY", '"' + TextFormat.escapeBytes(Recorded.encode(key)) + '"');
        return TextFormat.parse(filled, Request.class);
    }

    /** The message with each odd value in each of its fields, however deep, but as the same operation. */
    private static List<Message> variants(Message message, int depth) {
        List<Message> variants = new ArrayList<>();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (depth == 0 && field.getRealContainingOneof() != null && !message.hasField(field)) {
                continue;
            }
            Consumer<Object> with = value -> variants.add(message.toBuilder()
                    .setField(field, field.isRepeated() ? Collections.nCopies(2, value) : value)
                    .build());
            if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
                oddValues(field).forEach(with);
            } else if (depth < DEEPEST) {
                Message inner = !field.isRepeated()
                        ? (Message) message.getField(field)
                        : message.getRepeatedFieldCount(field) > 0
                                ? (Message) message.getRepeatedField(field, 0)
                                : message.toBuilder().newBuilderForField(field).build();
                boolean otherAction = depth == 1 && field.getRealContainingOneof() != null && !message.hasField(field);
                if (!otherAction || !message.getDescriptorForType().getName().equals("AdminRequest")) {
                    variants(inner, depth + 1).forEach(with);
                }
            }
        }
        return variants;
    }

    private static Stream<?> oddValues(FieldDescriptor field) {
        if (field.getContainingType().getName().equals("AdminRequest") && field.getRealContainingOneof() != null) {
            return Stream.of();
        }
        return switch (field.getJavaType()) {
            case INT -> Stream.of(0, -1, Integer.MIN_VALUE, Integer.MAX_VALUE);
            case LONG -> Stream.of(0L, 1L, -1L, Long.MIN_VALUE, Long.MAX_VALUE);
            case BOOLEAN -> Stream.of(false, true);
            case STRING -> Stream.of("", "\0", "é".repeat(70_000));
            case BYTE_STRING -> Stream.of(0, 1, 8, 9, 70_000).map(size -> ByteString.copyFromUtf8("\177".repeat(size)));
            case ENUM -> Stream.of(field.getEnumType().findValueByNumberCreatingIfUnknown(99));
            case DOUBLE -> Stream.of(0.0, -1.0, Double.MIN_VALUE, Double.NaN, Double.POSITIVE_INFINITY);
            case FLOAT, MESSAGE -> throw new IllegalArgumentException(field.getFullName());
        };
    }
}
