package io.lhstore.core.node;

import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The addresses of {@code --join}, and which cluster they lead to. Any of them may have passed to another by now. */
final class Seeds {
    /** How long an answer counts, and how long the slower seeds get to contradict the faster ones. */
    static final int PATIENCE_MILLIS = 3000;

    /** A join with an id is answered, and admits nobody. */
    private static final int NO_SUCH_NODE = -1;

    private static final int ASKED_AT_ONCE = 8;

    /** How long a node in no cluster goes on asking addresses at which nobody is. */
    private static final int GIVE_UP_MINUTES = 5;

    private final List<String> addresses;
    private final PeerContext context;
    private final Map<Long, Long> heardAtByCluster = new TreeMap<>();
    private final Set<Integer> foreignNodes = new HashSet<>();
    private int next;
    private long signOfLifeAt;

    Seeds(List<String> given, String self, PeerContext context) {
        // The other loops of a process go where its first has gone.
        addresses = Loops.index(self) > 0
                ? List.of(Loops.process(self))
                : given.stream().filter(seed -> !seed.equals(self)).distinct().toList();
        this.context = context;
    }

    List<String> addresses() {
        return addresses;
    }

    void askOne(Member self, int tablePage) {
        if (!addresses.isEmpty()) {
            join(addresses.get(context.random.nextInt(addresses.size())), self, tablePage);
        }
    }

    /** Some other node has spoken, in a cluster or not. */
    void heardAnybody() {
        signOfLifeAt = context.now();
    }

    /**
     * Asks which cluster they are in, with no effect on it.
     *
     * @throws RestartException if all have long been silent. They may only be down, so a later start may do better
     */
    void survey(Member self) {
        if (!addresses.isEmpty() && context.now() - signOfLifeAt > GIVE_UP_MINUTES * 60_000L) {
            throw new RestartException("no node at " + String.join(",", addresses) + " has answered for "
                    + GIVE_UP_MINUTES + " minutes: start one of them, or give --join a member that is running");
        }
        heardAtByCluster.values().removeIf(heardAt -> context.now() - heardAt > PATIENCE_MILLIS);
        for (int i = 0; i < Math.min(ASKED_AT_ONCE, addresses.size()); i++) {
            next = (next + 1) % addresses.size();
            greet(addresses.get(next), self);
        }
    }

    /** Draws an answer from any member of a cluster, and invites nobody. */
    void greet(String address, Member self) {
        join(address, self.toBuilder().setId(NO_SUCH_NODE).build(), 0);
    }

    static boolean isGreeting(Member join) {
        return join.getId() == NO_SUCH_NODE;
    }

    /** A greeting for an address that a recovery has given up. It lays no claim to a new node there. */
    void dismiss(String address, Member self) {
        greet(address, self.toBuilder().setState(Member.State.REMOVED).build());
    }

    static boolean isDismissal(Member join) {
        return isGreeting(join) && join.getState() == Member.State.REMOVED;
    }

    /** An answer to the survey. */
    void heard(long cluster) {
        heardAtByCluster.put(cluster, context.now());
        if (heardAtByCluster.size() > 1) {
            throw new MisconfiguredException("the nodes at " + String.join(",", addresses)
                    + " belong to different clusters: give --join only the nodes of the one to join");
        }
    }

    /** 0 if no seed has lately answered from a cluster. */
    long cluster() {
        return heardAtByCluster.keySet().stream().findFirst().orElse(0L);
    }

    /** For a member that has yet to hear from its own cluster. */
    void heardForeigner(int node) {
        foreignNodes.add(node);
        if (foreignNodes.size() > addresses.size() / 2 && context.now() > PATIENCE_MILLIS) {
            throw new MisconfiguredException("the data folder belongs to another cluster than the nodes at "
                    + String.join(",", addresses) + ": join its own cluster, or use an empty folder");
        }
    }

    void join(String address, Member self, int tablePage) {
        context.outbox.send(
                address,
                PeerMessage.newBuilder().setJoin(self).setTablePage(tablePage).build());
    }
}
