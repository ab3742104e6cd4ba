package io.lhstore.core.activity;

import io.lhstore.core.admission.Shares;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Activity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Says what this node spends its time and its space on, for {@code top} and the console. */
public final class Activities {
    private static final int MOST_LISTED = 100;
    private static final int MOST_SNAPSHOTS = 16;
    /** A snapshot that is not reported again after this long was a passing transaction's. */
    private static final long LASTING_MILLIS = 1000;

    private static final long FORGET_MILLIS = Limits.SNAPSHOT_HOLD_MILLIS / 2;

    private record Open(long timestamp, long connection, long firstAt, long lastAt) {}

    private final Context context;
    private final Replicas replicas;
    private final Shares shares;
    /** The oldest that clients have lately reported, oldest first. */
    private final List<Open> snapshots = new ArrayList<>();

    private long forgetAt;

    public Activities(Context context, Replicas replicas, Shares shares) {
        this.shares = shares;
        this.context = context;
        this.replicas = replicas;
    }

    /** Nearly every request for timestamps names a snapshot, and nearly all of those are too young to be kept. */
    public void noteSnapshot(long connection, long timestamp) {
        if (context.now() >= forgetAt) {
            forgetClosed();
        }
        if (snapshots.size() == MOST_SNAPSHOTS && timestamp > snapshots.getLast().timestamp) {
            return;
        }
        long firstAt = snapshots.stream()
                .filter(open -> open.connection == connection && open.timestamp == timestamp)
                .mapToLong(Open::firstAt)
                .findAny()
                .orElse(context.now());
        snapshots.removeIf(open -> open.connection == connection && open.timestamp == timestamp);
        snapshots.add(new Open(timestamp, connection, firstAt, context.now()));
        snapshots.sort(Comparator.comparingLong(Open::timestamp));
        if (snapshots.size() > MOST_SNAPSHOTS) {
            snapshots.removeLast();
        }
    }

    private void forgetClosed() {
        forgetAt = context.now() + LASTING_MILLIS;
        snapshots.removeIf(open -> context.now() - open.lastAt > FORGET_MILLIS);
    }

    public Activity describe(int wanted) {
        int most = (int) Math.min(Integer.toUnsignedLong(wanted), MOST_LISTED);
        Activity.Builder activity = Activity.newBuilder()
                .setReads(context.hotRows.reads().rates(most))
                .setWrites(context.hotRows.writes().rates(most))
                .setConflicts(context.hotRows.conflicts().rates(most))
                .addAllClients(shares.describe(most))
                .setLoad(context.surroundings.load());
        replicas.all().stream()
                .filter(replica -> Groups.isBucket(replica.group()) && replica.service() != null)
                .sorted(Comparator.comparingLong(Replica::bytes).reversed())
                .limit(most)
                .forEach(replica ->
                        activity.addBucketsBuilder().setNumber(replica.group()).setBytes(replica.bytes()));
        forgetClosed();
        snapshots.stream()
                .filter(open -> open.lastAt - open.firstAt >= LASTING_MILLIS)
                .limit(most)
                .forEach(open -> activity.addSnapshotsBuilder()
                        .setTimestamp(open.timestamp)
                        .setClient(context.surroundings.caller(open.connection)));
        return activity.build();
    }
}
