package io.lhstore.core.txn.view;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Basics;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Timestamps;

/**
 * One tenure's right to answer reads without a confirmation round. It is measured in timestamps, so it needs no clock.
 *
 * <p>A leader that knew timestamp S to be issued before a round began may answer snapshots up to S + span. Any
 * successor is elected after that round began, so a timestamp F that it asks for is above S. It lets nothing commit up
 * to F + span, its <em>floor</em>. A deposed leader that still answers therefore misses no commit.
 */
public final class Lease {

    /** A bucket that has not been read for this long renews its lease no more. */
    private static final long KEPT_MILLIS = 10_000;

    private final Bucket bucket;
    private final Tenure tenure;
    private final Basics context;
    private final Proposals proposals;
    private final OracleWatch oracle;
    private final long span;
    private final long inheritedSpan;
    private final Waiters belowFloor = new Waiters();

    /** The span that the bucket will have once all proposals are applied. */
    private long proposedSpan;

    private long floor;
    private long end;
    private long keptUntil;

    public Lease(Bucket bucket, Tenure tenure, Proposals proposals, OracleWatch oracle) {
        this.bucket = bucket;
        this.tenure = tenure;
        this.proposals = proposals;
        this.oracle = oracle;
        context = tenure.context();
        span = Timestamps.ofMillis(context.settings.get(Setting.LEASE_MILLIS));
        inheritedSpan = bucket.leaseSpan();
        proposedSpan = inheritedSpan;
        if (Plants.isOn("lease-stale-floor")) {
            setFloor(oracle.newest() + 1);
        } else {
            oracle.fresh(tenure, this::setFloor);
        }
    }

    private void setFloor(long fresh) {
        floor = fresh + inheritedSpan;
        if (!belowFloor.isEmpty()) {
            passFloor();
        }
    }

    /** No earlier tenure has answered or will answer a snapshot above this. 0 until it is known. */
    public long floor() {
        return Plants.isOn("read-mark-without-span") && floor != 0 ? floor - inheritedSpan : floor;
    }

    /** Whether a read at this snapshot may be answered with no round. If not, it must {@link #confirm}. */
    public boolean covers(long snapshot) {
        if (span == 0) {
            return false;
        }
        if (!isKept() && !tenure.leases().takePlace()) {
            return false;
        }
        keptUntil = context.now() + KEPT_MILLIS;
        if (proposedSpan < span) {
            propose(span);
        }
        if (snapshot > end) {
            oracle.refresh();
            if (Plants.isOn("lease-from-client-timestamp")) {
                confirm(() -> end = snapshot + span);
            }
            return false;
        }
        if (bucket.leaseSpan() < span && !Plants.isOn("lease-before-logged")) {
            return false;
        }
        context.count(Counter.LEASED_READS);
        return true;
    }

    /** If not, {@link #covers} is false too. This one takes no steps toward a lease. */
    public boolean reaches(long snapshot) {
        return snapshot <= end;
    }

    /** As {@link #covers}, for a read that is no reason to take or keep a lease. */
    public boolean coversInPassing(long snapshot) {
        long until = keptUntil;
        boolean covered = isKept() ? covers(snapshot) : Plants.isOn("changes-without-round");
        keptUntil = until;
        return covered;
    }

    /** The newest that this node has had from the oracle. */
    public long newestTimestamp() {
        return oracle.newest();
    }

    /** Runs the action after a confirmation round, which also renews the lease. */
    public void confirm(Runnable action) {
        tenure.confirm(renewal(action));
    }

    private Runnable renewal(Runnable action) {
        long issued = oracle.newest();
        return () -> {
            end = Math.max(end, (Plants.isOn("lease-from-late-timestamp") ? oracle.newest() : issued) + span);
            action.run();
        };
    }

    public boolean isKept() {
        return context.now() < keptUntil;
    }

    /** The round shares the frames of the heartbeat. */
    public void beat() {
        if (isKept()) {
            tenure.leases().renewed();
            tenure.confirmUnhurried(renewal(() -> {}));
            if (Plants.isOn("lease-used-after-surrender")) {
                surrender();
            }
            oracle.refresh();
        }
    }

    /** Runs the action once any timestamp that is asked for will be above all the leases of earlier tenures. */
    public void afterEarlierLeases(Call call, Runnable action) {
        if (areEarlierLeasesOver() || Plants.isOn("lease-no-wait")) {
            action.run();
            return;
        }
        context.count(Counter.LEASE_WAITS);
        if (belowFloor.isEmpty() && floor != 0) {
            passFloor();
        }
        belowFloor.add(call, action);
    }

    private void passFloor() {
        oracle.pass(tenure, floor, _ -> belowFloor.release());
    }

    public boolean areEarlierLeasesOver() {
        return inheritedSpan == 0 || (floor != 0 && oracle.newest() > floor);
    }

    /** Spares the successor its wait. The tenure must end in this step, and only the log may tell of it. */
    public void surrender() {
        if (proposedSpan != 0 && (areEarlierLeasesOver() || Plants.isOn("lease-surrendered-early"))) {
            propose(0);
        }
    }

    private void propose(long newSpan) {
        proposedSpan = newSpan;
        proposals.add(new BucketCommand.SetLeaseSpan(newSpan), null);
    }
}
