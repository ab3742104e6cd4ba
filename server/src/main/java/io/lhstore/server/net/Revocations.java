package io.lhstore.server.net;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The certificates that a process refuses, and the connections that end with each. For any thread. */
final class Revocations {
    static final String REASON = "the certificate has been revoked";

    private final Set<String> revoked = ConcurrentHashMap.newKeySet();
    private final Map<Runnable, Holder> open = new ConcurrentHashMap<>();

    void add(Collection<String> serials) {
        if (revoked.addAll(serials)) {
            open.forEach((end, holder) -> {
                if (includes(holder)) {
                    end.run();
                }
            });
        }
    }

    /** All nodes share one certificate, and without it none could hear of a new order again. */
    boolean includes(Holder holder) {
        return holder.role != Role.NODE && revoked.contains(holder.serial);
    }

    /** Until it is forgotten, {@code end} runs when the certificate is revoked. Ask {@link #includes} only afterwards. */
    void watch(Holder holder, Runnable end) {
        open.put(end, holder);
    }

    void forget(Runnable end) {
        open.remove(end);
    }
}
