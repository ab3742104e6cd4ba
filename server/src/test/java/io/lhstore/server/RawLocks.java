package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.server.net.Caller;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Takes locks as a client that then dies would: nobody renews or ends them. */
final class RawLocks {
    private static final int WINDOW = 2000;

    private RawLocks() {}

    /** Locks as many keys as a transaction may have. Returns false if it is turned back for want of memory. */
    static boolean lockMost(Caller caller, long start, IntFunction<ByteString> keys, int valueBytes)
            throws IOException {
        ByteString primary = keys.apply(0);
        for (int first = 0; first < Limits.TRANSACTION_KEYS; first += WINDOW) {
            List<Request.Builder> prewrites = IntStream.range(first, first + WINDOW)
                    .mapToObj(i -> prewrite(keys.apply(i), start, primary, valueBytes))
                    .toList();
            if (!settle(caller, prewrites)) {
                return false;
            }
        }
        return true;
    }

    /** Sends each again until it is done. Returns false at a conflict. */
    static boolean settle(Caller caller, List<Request.Builder> requests) throws IOException {
        while (!requests.isEmpty()) {
            Frame.Builder frame = Frame.newBuilder();
            requests.forEach(request -> frame.addRequests(request.setId(frame.getRequestsCount() + 1)));
            caller.send(frame.build());
            List<Request.Builder> again = new ArrayList<>();
            for (int answered = 0; answered < requests.size(); ) {
                for (Response response : caller.receive().getResponsesList()) {
                    answered++;
                    if (response.getCode() == Code.CONFLICT) {
                        return false;
                    } else if (response.getCode() == Code.OVERLOADED || response.getCode() == Code.RETRY) {
                        again.add(requests.get((int) response.getId() - 1));
                    } else {
                        assertThat(response.getCode()).as(response.getDetail()).isEqualTo(Code.OK);
                    }
                }
            }
            requests = again;
        }
        return true;
    }

    static Request.Builder prewrite(ByteString key, long start, ByteString primary, int valueBytes) {
        return Request.newBuilder()
                .setKey(key)
                .setTimestamp(start)
                .setPrewrite(Request.Prewrite.newBuilder()
                        .setPrimary(primary)
                        .setValue(ByteString.copyFrom(new byte[valueBytes])));
    }

    static ByteString key(String row, String column) {
        return Keys.encode(row.getBytes(StandardCharsets.UTF_8), column.getBytes(StandardCharsets.UTF_8));
    }
}
