package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A backup, in memory. Its name is also its URL.
 *
 * @param observed it has the observers of {@link Observing}, and a pending notification of each key
 */
public record SavedKeys(String name, Map<String, String> values, int keysPerPart, boolean observed) {
    public SavedKeys(String name, Map<String, String> values, int keysPerPart) {
        this(name, values, keysPerPart, false);
    }

    /** Of rows that the workload uses too. */
    public static SavedKeys of(String name, int rows, int keysPerPart) {
        Map<String, String> values = new TreeMap<>();
        for (int row = 0; row < rows; row++) {
            values.put("row" + row + "/", name + " " + row);
        }
        return new SavedKeys(name, values, keysPerPart);
    }

    SavedKeys observed(boolean wanted) {
        return new SavedKeys(name, values, keysPerPart, wanted);
    }

    public RestorePlan.Builder plan() {
        return RestorePlan.newBuilder()
                .setUrl(name)
                .setBackup(name)
                .addAllObservers(observed ? Observing.DEFINITIONS : List.of());
    }

    int parts() {
        return Math.ceilDiv(values.size(), keysPerPart);
    }

    List<Response.Entry> part(int index) {
        Comparator<Response.Entry> order = Comparator.comparing(Response.Entry::getKey, Keys.ORDER);
        return values.entrySet().stream()
                .map(entry -> Response.Entry.newBuilder()
                        .setKey(Recorded.encode(entry.getKey()))
                        .setValue(ByteString.copyFromUtf8(entry.getValue()))
                        .build())
                .sorted(order)
                .skip((long) index * keysPerPart)
                .limit(keysPerPart)
                .flatMap(entry -> observed ? Stream.of(entry, noticeOf(entry)) : Stream.of(entry))
                .sorted(order)
                .toList();
    }

    private static Response.Entry noticeOf(Response.Entry entry) {
        return Response.Entry.newBuilder()
                .setKey(Notices.notice(Observing.WATCH, entry.getKey()))
                .build();
    }
}
