package io.lhstore.core.routing;

import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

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
    }

    private record Ping(int node, long sentAt) {}

    private final PeerContext context;
    private final long promptMillis;
    private final Map<Integer, Broken> broken = new LinkedHashMap<>();

    private final SequencedMap<Long, Ping> pings = new LinkedHashMap<>();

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
        Ping ping = pings.remove(id);
        if (ping != null) {
            long millis = context.now() - ping.sentAt;
            context.pace.timed(ping.node, millis);
            if (millis <= promptMillis + context.pace.leastLinkAllowance()) {
                broken.remove(ping.node);
            }
        }
    }

    boolean isBroken(int node) {
        Broken link = broken.get(node);
        if (link != null) {
            link.wantedAt = context.now();
        }
        // Requests on a link that is far slower than another are waited for, but a way round is likely to be quicker.
        return link != null
                || context.pace.linkAllowance(node) > 2 * (promptMillis + context.pace.leastLinkAllowance());
    }

    void tick() {
        broken.values().removeIf(link -> context.now() - link.wantedAt > MEMORY_MILLIS);
        while (!pings.isEmpty() && context.now() - pings.firstEntry().getValue().sentAt > MEMORY_MILLIS) {
            pings.pollFirstEntry();
        }
        broken.forEach((node, link) -> {
            if (context.now() >= link.nextPingAt) {
                link.nextPingAt = context.now() + promptMillis;
                pings.put(--lastPing, new Ping(node, context.now()));
                context.outbox.send(node, Request.newBuilder().setId(lastPing).build());
            }
        });
    }
}
