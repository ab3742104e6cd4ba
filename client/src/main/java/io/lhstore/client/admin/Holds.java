package io.lhstore.client.admin;

import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.engine.Orders;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Named timestamps that stay readable for a time, with no process alive. Nothing that was overwritten since the oldest
 * is cleaned up, so disks fill at the rate of the writes. Under TLS, all but {@link #list} need the admin certificate.
 */
public final class Holds {
    /** Pass the timestamp to {@code Snapshot.changes}, or unless it is {@code deletionsOnly} to {@code Store.snapshotAt}. */
    public record Hold(String name, long timestamp, Instant until, boolean deletionsOnly) {
        public Hold(String name, long timestamp, Instant until) {
            this(name, timestamp, until, false);
        }
    }

    private static final String NAME = "[!-~]{1,100}";

    private final Driver driver;
    private final Cluster cluster;

    Holds(Driver driver, Cluster cluster) {
        this.cluster = cluster;
        this.driver = driver;
    }

    /**
     * Holds the newest snapshot.
     *
     * @throws RefusedException if the name is taken
     */
    public Hold create(String name, Duration duration) {
        try (Snapshot now = BlockingTransaction.begin(driver)) {
            return create(name, now, duration);
        }
    }

    /** Holds a snapshot that is open. If that name holds it already, the hold is renewed. */
    public Hold create(String name, Snapshot snapshot, Duration duration) {
        return keep(name, snapshot.timestamp(), false, duration);
    }

    /**
     * Keeps only what {@link Snapshot#changes} from that timestamp needs: a small record of each later deletion. Old
     * values are cleaned up as usual. If that name holds the timestamp already, the hold is renewed, and is of this kind
     * from now on.
     *
     * @throws RefusedException if the name holds another timestamp, or such records have been cleaned up
     */
    public Hold keepDeletions(String name, long timestamp, Duration duration) {
        if (timestamp <= 0) {
            throw new IllegalArgumentException(timestamp + " is no timestamp");
        }
        return keep(name, timestamp, true, duration);
    }

    /**
     * Makes it end that long from now.
     *
     * @throws RefusedException if there is no such hold, or it has ended
     */
    public Hold renew(String name, Duration duration) {
        return keep(name, 0, false, duration);
    }

    /** Returns false if there was no such hold. */
    public boolean release(String name) {

        if (!name.matches(NAME)) {
            return false;
        }
        // Even if there is none: a creation whose outcome is unknown may still be on its way.
        Orders.Answer answer = cluster.order(
                AdminRequest.newBuilder().setHold(HoldOrder.newBuilder().setName(name)));
        return answer.before().getHoldsList().stream()
                .anyMatch(hold -> hold.getName().equals(name));
    }

    /** The oldest first. */
    public List<Hold> list() {
        return order(HoldOrder.newBuilder());
    }

    private Hold keep(String name, long timestamp, boolean deletionsOnly, Duration duration) {
        if (name.isEmpty() || duration.compareTo(Duration.ofMillis(1)) < 0 || duration.toDays() > 365) {
            throw new IllegalArgumentException("a hold needs a name, and a time from a millisecond to a year");
        }
        return order(HoldOrder.newBuilder()
                        .setName(name)
                        .setTimestamp(timestamp)
                        .setDeletionsOnly(deletionsOnly)
                        .setMillis(duration.toMillis()))
                .stream()
                .filter(hold -> hold.name().equals(name) && (timestamp == 0 || hold.timestamp() == timestamp))
                .findFirst()
                .orElseThrow(() -> new RefusedException("the hold " + name + " has ended already"));
    }

    private List<Hold> order(HoldOrder.Builder order) {
        AdminRequest.Builder request = AdminRequest.newBuilder().setHold(order);

        Response answer = order.getName().isEmpty()
                ? Driver.join(cluster.ask(null, Request.newBuilder().setAdmin(request)))
                : cluster.order(request).response();
        return answer.getHoldsList().stream()
                .map(hold -> new Hold(
                        hold.getName(),
                        hold.getTimestamp(),
                        Instant.ofEpochMilli(hold.getUntilMillis()),
                        hold.getDeletionsOnly()))
                .toList();
    }
}
