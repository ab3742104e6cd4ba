package io.lhstore.core.routing;

import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The nodes that leave this one's requests unanswered. Their own frames may still arrive, so only a prompt answer to a
 * ping shows that the link works again.
 */
final class Links {
    /** A link that nobody has wanted for so long is not worth the pings. */
    private static final long MEMORY_MILLIS = 30_000;

    private static final class Broken {
        long wantedAt;
        long nextPingAt;
        long ping;
    }

    private final PeerContext context;
    private final long promptMillis;
    private final Map<Integer, Broken> broken = new LinkedHashMap<>();

    /** Counts down, so that no forward has such an id. */
    private long lastPing;

    Links(PeerContext context) {
        this.context = context;
        promptMillis = context.settings.get(Setting.ELECTION_MILLIS) / 2;
    }

    void unanswered(int node) {
        broken.computeIfAbsent(node, _ -> new Broken()).wantedAt = context.now();
    }

    void answered(long id) {
        broken.values().removeIf(link -> link.ping == id);
    }

    boolean isBroken(int node) {
        Broken link = broken.get(node);
        if (link != null) {
            link.wantedAt = context.now();
        }
        return link != null;
    }

    void tick() {
        broken.values().removeIf(link -> context.now() - link.wantedAt > MEMORY_MILLIS);
        broken.forEach((node, link) -> {
            if (context.now() >= link.nextPingAt) {
                link.nextPingAt = context.now() + promptMillis;
                link.ping = --lastPing;
                context.outbox.send(node, Request.newBuilder().setId(link.ping).build());
            }
        });
    }
}
