package io.lhstore.simulator;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A backup, in memory. Its name is also its URL. */
record SavedKeys(String name, Map<String, String> values, int keysPerPart) {
    /** Of rows that the workload uses too. */
    static SavedKeys of(String name, int rows, int keysPerPart) {
        Map<String, String> values = new TreeMap<>();
        for (int row = 0; row < rows; row++) {
            values.put("row" + row + "/", name + " " + row);
        }
        return new SavedKeys(name, values, keysPerPart);
    }

    RestorePlan.Builder plan() {
        return RestorePlan.newBuilder().setUrl(name).setBackup(name);
    }

    int parts() {
        return Math.ceilDiv(values.size(), keysPerPart);
    }

    List<Response.Entry> part(int index) {
        return values.entrySet().stream()
                .map(entry -> Response.Entry.newBuilder()
                        .setKey(Recorded.encode(entry.getKey()))
                        .setValue(ByteString.copyFromUtf8(entry.getValue()))
                        .build())
                .sorted(Comparator.comparing(Response.Entry::getKey, Keys.ORDER))
                .skip((long) index * keysPerPart)
                .limit(keysPerPart)
                .toList();
    }
}
