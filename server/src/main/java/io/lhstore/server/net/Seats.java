package io.lhstore.server.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Shares out the process's file descriptors. Clients get half at most, and an eighth is for strangers: connections that
 * have not yet shown whether they are a client's or a peer's, and HTTP. The rest stay for the disk and the peers, so no
 * crowd of clients can stop the node, or keep a peer or a health check out.
 */
final class Seats {
    static final int FEWEST_STRANGERS = 64;

    private final int mostClients;
    private final long mostStrangers;
    private final String remedy;
    private final Traffic traffic;
    private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
    private final Set<Channel> clients = ConcurrentHashMap.newKeySet();

    Seats(int maxConnections, long descriptors, Traffic traffic) {
        this.traffic = traffic;
        mostClients = (int) Math.min(maxConnections, descriptors / 2);
        mostStrangers = Math.min(Math.max(FEWEST_STRANGERS, maxConnections / 4), descriptors / 8);
        remedy = mostClients < maxConnections
                ? "raise its limit of " + descriptors + " open files (ulimit -n)"
                : "raise its --max-connections";
    }

    static long openFileLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    /** A stranger may also take a seat that no client has. When none is left, the oldest stranger makes way. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
    void arrived(Channel channel) {
        if (clients.size() + strangers.size() >= mostClients + mostStrangers) {
            Channel oldest = strangers.removeFirst();
            traffic.refused(oldest.remoteAddress(), "it had asked nothing, and this node " + whyFull());
            oldest.close();
        }
        strangers.add(channel);
    }

    void left(Channel channel) {
        strangers.remove(channel);
        clients.remove(channel);
    }

    /** From any thread. */
    int clients() {
        return clients.size();
    }

    void identified(Channel peer) {
        strangers.remove(peer);
    }

    boolean admitClient(Channel channel) {
        if (clients.size() >= mostClients) {
            return false;
        }
        strangers.remove(channel);
        clients.add(channel);
        return true;
    }

    String whyFull() {
        return "has its limit of " + mostClients + " clients: " + remedy;
    }
}
