package io.lhstore.protocol.request;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.NullMarked;

/** The keys whose leaders have told a reader to go through relays. It does so until an answer no longer says that. */
@NullMarked
public final class HotKeys {
    private static final int MOST = 256;

    private final Map<ByteString, Integer> relays = new LinkedHashMap<>();

    /** Over how many nodes such requests are spread, or 0 if they go to the key's leader. */
    public int relaysFor(Request.Builder request) {
        return relays.isEmpty() || !isRead(request) || request.getUrgent()
                ? 0
                : relays.getOrDefault(request.getKey(), 0);
    }

    public boolean contains(ByteString key) {
        return !relays.isEmpty() && relays.containsKey(key);
    }

    public void learn(Request.Builder request, Response answer) {
        if ((answer.getRelays() == 0 && relays.isEmpty()) || answer.getCode() != Response.Code.OK || !isRead(request)) {
            return;
        }
        if (answer.getRelays() == 0) {
            relays.remove(request.getKey());
        } else if (relays.put(request.getKey(), answer.getRelays()) == null && relays.size() > MOST) {
            relays.remove(relays.keySet().iterator().next());
        }
    }

    private static boolean isRead(Request.Builder request) {
        return request.hasGet()
                || (request.hasCoordinate() && request.getCoordinate().hasRead());
    }
}
