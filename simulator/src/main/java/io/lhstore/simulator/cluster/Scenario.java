package io.lhstore.simulator.cluster;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.simulator.world.Dice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What a seed decides before its run starts. Times are in microseconds.
 *
 * @param faultGap the mean time between two faults
 * @param briefShare of the faults, those that end before anybody can notice
 * @param operationGap the mean time between two of the operator's actions
 * @param disastrous whether a {@link io.lhstore.simulator.Disaster} is the run's loss of disks
 */
public record Scenario(
        List<Role> nodes,
        int replicas,
        int initialBuckets,
        long bucketBytes,
        long retentionMillis,
        Settings settings,
        int rows,
        int workers,
        long duration,
        int transactions,
        Set<Fault> faults,
        long faultGap,
        double briefShare,
        long operationGap,
        boolean observed,
        boolean disastrous) {

    /** A key and its value, roughly. */
    public static final int MEAN_ROW_BYTES = 40;

    private static final double OBSERVED_SHARE = 0.3;
    /** These have hundreds of buckets, which the balancer must bring to rest. */
    private static final double LARGE_FILE_SHARE = 0.02;

    private static final double RELAYED_SHARE = 0.2;
    private static final double DISASTER_SHARE = 0.1;

    /** The least that observers store for a transaction. The bucket size must allow for it, or the file has hundreds. */
    private static final long OBSERVER_BYTES = 20;

    public static Scenario draw(Dice dice) {
        int replicas = dice.chance(0.25) ? dice.oneOf(1, 2, 4, 5, 5, 5) : 3;
        List<Role> nodes = new ArrayList<>(Collections.nCopies(replicas + dice.oneOf(0, 0, 1, 1, 2, 3), Role.ANY));
        boolean relayed = dice.chance(RELAYED_SHARE);
        // The hosts of the control group and the oracle use no relay.
        if (dice.chance(relayed ? 0.8 : 0.05)) {
            nodes.addAll(0, Collections.nCopies(3, Role.CONTROL));
        }
        if (dice.chance(relayed ? 0.3 : 0.08)) {
            nodes.add(Role.RELAY);
        }
        Set<Fault> faults = drawFaults(dice);
        if (replicas < 3) {
            faults.removeAll(DiskLoss.FAULTS);
        }
        int length = dice.chance(0.02) ? 8 : 1;
        boolean flurry = dice.chance(0.4);
        int rows = (int) dice.scaled(4, 100);
        int transactions = dice.between(80, 400) * length;
        boolean observed = dice.chance(OBSERVED_SHARE);
        long finalBytes =
                Math.min(rows * 4L, transactions) * MEAN_ROW_BYTES + (observed ? transactions * OBSERVER_BYTES : 0);
        int initialBuckets = dice.oneOf(1, 1, 1, 2, 3, 5);
        boolean large = dice.chance(LARGE_FILE_SHARE);
        // The audit must fit in one snapshot. It scans bucket by bucket, and past the deleted notices that a hold
        // keeps.
        long scanMillis = large ? 20_000L * length : observed && length > 1 ? 20_000 : 2000;
        Settings settings = drawSettings(dice, faults, scanMillis);
        Scenario drawn = new Scenario(
                nodes,
                replicas,
                initialBuckets,
                Math.max(1, finalBytes / (large ? dice.scaled(80, 300) : dice.scaled(2, 14))),
                dice.oneOf(0, 300, 1500, 5000, 600_000),
                relayed ? settings.with(Setting.NODES_PER_RELAY, dice.between(2, 5)) : settings,
                rows,
                dice.between(2, 6),
                dice.between(4, 16) * SECOND * length,
                transactions,
                faults,
                flurry ? dice.scaled(80 * MILLI, 600 * MILLI) : dice.scaled(300 * MILLI, 2 * SECOND),
                flurry ? 0.9 : 0.4,
                dice.scaled(SECOND, 10 * SECOND),
                observed,
                false);
        return dice.chance(DISASTER_SHARE) ? drawn.withDisaster(dice) : drawn;
    }

    public Parameters.Builder parameters() {
        return Parameters.newBuilder()
                .setReplicas(replicas)
                .setInitialBuckets(initialBuckets)
                .setBucketBytes(bucketBytes)
                .setRetentionMillis(retentionMillis);
    }

    /** As a rule nothing is cleaned up, so that {@link io.lhstore.simulator.load.LossCheck} has every version to go by. */
    Scenario withDisaster(Dice dice) {
        Set<Fault> others = EnumSet.of(Fault.CRASH);
        faults.stream().filter(fault -> !DiskLoss.FAULTS.contains(fault)).forEach(others::add);
        return new Scenario(
                nodes,
                replicas,
                initialBuckets,
                bucketBytes,
                dice.chance(0.8) ? 100 * 3_600_000 : retentionMillis,
                settings,
                rows,
                workers,
                duration + 5 * SECOND,
                transactions,
                others,
                faultGap,
                briefShare,
                operationGap,
                observed,
                true);
    }

    /** Default timing, with the data scaled down so that a file of one bucket a node still splits. */
    public static Scenario large(int storageNodes) {
        List<Role> nodes = new ArrayList<>(Collections.nCopies(5, Role.CONTROL));
        nodes.addAll(Collections.nCopies(storageNodes, Role.ANY));
        Settings settings = Settings.DEFAULTS
                .with(Setting.RECENT_WRITE_SLOTS, 256)
                .with(Setting.REPAIR_MILLIS, 5000)
                .with(Setting.CHECKPOINT_BYTES, 50_000);
        Set<Fault> faults = EnumSet.of(
                Fault.CRASH, Fault.PAUSE, Fault.PARTITION, Fault.HUNG_DISK, Fault.DESTRUCTION, Fault.WORKER_DEATH);
        return new Scenario(
                nodes,
                3,
                storageNodes,
                600,
                5000,
                settings,
                20 * storageNodes,
                storageNodes / 5 + 1,
                20 * SECOND,
                20 * storageNodes,
                faults,
                SECOND / 2,
                0.5,
                5 * SECOND,
                false,
                false);
    }

    private static Set<Fault> drawFaults(Dice dice) {
        double share = dice.oneOf(0, 15, 15, 30, 30, 30, 50, 50, 100) / 100.0;
        Set<Fault> faults = EnumSet.noneOf(Fault.class);
        for (Fault fault : Fault.values()) {
            if (dice.chance(share)) {
                faults.add(fault);
            }
        }
        return faults;
    }

    private static Settings drawSettings(Dice dice, Set<Fault> faults, long scanMillis) {
        int heartbeat = dice.oneOf(50, 100, 100);
        int election = heartbeat * dice.between(5, 8);
        Settings settings = Settings.DEFAULTS
                .with(Setting.TICK_MILLIS, dice.oneOf(10, 25, 25, 50))
                .with(Setting.HEARTBEAT_MILLIS, heartbeat)
                .with(Setting.LEAST_SHARE, 1)
                .with(Setting.ELECTION_MILLIS, election)
                .with(Setting.DISK_STALL_MILLIS, 2L * election)
                .with(Setting.REPORT_MILLIS, heartbeat * dice.nextLong(1, 3))
                .with(Setting.DOWN_MILLIS, dice.between(900, 2000))
                .with(Setting.REPAIR_MILLIS, dice.scaled(200, 5000))
                .with(Setting.MOVE_PATIENCE_MILLIS, dice.scaled(3000, 10_000))
                .with(Setting.PROBATION_MILLIS, dice.scaled(300, 5000))
                .with(Setting.FENCE_MILLIS, dice.scaled(300, 2000))
                .with(Setting.RECENT_WRITE_SLOTS, 1 << dice.between(0, 8));
        settings = sometimes(dice, settings, Setting.LOCK_EXPIRY_MILLIS, 350, 1500);
        settings = sometimes(dice, settings, Setting.LOCK_PATIENCE_MILLIS, 1, 100);
        settings = sometimes(dice, settings, Setting.QUEUE_MILLIS, 1, 40);
        settings = sometimes(dice, settings, Setting.TURN_MILLIS, 10, 200);
        settings = sometimes(dice, settings, Setting.WAIT_MILLIS, 300, 1000);
        settings = sometimes(dice, settings, Setting.CEILING_MILLIS, 100, 3000);
        settings = sometimes(dice, settings, Setting.LEASE_MILLIS, 50, 3000);
        settings = sometimes(dice, settings, Setting.SNAPSHOT_LIMIT_MILLIS, scanMillis, scanMillis + 8000);
        settings = sometimes(dice, settings, Setting.TAIL_BYTES, 1, 20_000);
        settings = sometimes(dice, settings, Setting.TAIL_DISK_BYTES, 1, 100_000);
        settings = sometimes(dice, settings, Setting.BATCH_BYTES, 100, 5000);
        settings = sometimes(dice, settings, Setting.SNAPSHOT_BYTES_PER_SECOND, 20_000, 1_000_000);
        settings = sometimes(dice, settings, Setting.SNAPSHOTS_AT_ONCE, 1, 4);
        settings = sometimes(dice, settings, Setting.MOVES_PER_NODE, 1, 8);
        settings = sometimes(dice, settings, Setting.NOTIFICATION_BYTES, 1000, 50_000);
        settings = sometimes(dice, settings, Setting.LOCK_BYTES, 3000, 30_000);
        settings = sometimes(dice, settings, Setting.ERASE_MILLIS, 4000, 40_000);
        settings = sometimes(dice, settings, Setting.ZONE_REPAIR_MILLIS, 1000, 10_000);
        settings = sometimes(dice, settings, Setting.BULK_PERCENT, 5, 100);
        settings = sometimes(dice, settings, Setting.DISK_RESERVE_BYTES, 2 << 20, 1 << 30);
        settings = sometimes(dice, settings, Setting.SLOW_MILLIS, 18, 60);
        settings = sometimes(dice, settings, Setting.LOAD_FACTOR_PERCENT, 65, 100);
        settings = sometimes(dice, settings, Setting.LEADERS_PER_NODE, 1, 3);
        settings = sometimes(dice, settings, Setting.EARLY_SPLIT_BYTES, 500, 1 << 20);
        settings = sometimes(dice, settings, Setting.SPLITS_AT_ONCE, 1, 64);
        settings = sometimes(dice, settings, Setting.REPAIRS_PER_NODE, 2, 16);
        settings = sometimes(dice, settings, Setting.BALANCE_PERCENT, 2, 30);
        if (dice.chance(0.8)) {
            settings = settings.with(Setting.CHECKPOINT_BYTES, dice.scaled(500, 50_000));
        }
        if (dice.chance(0.1)) {
            settings = settings.with(Setting.REQUEST_LIMIT, dice.scaled(4, 40));
        }
        if (dice.chance(0.1)) {
            settings = settings.with(Setting.BACKLOG_BYTES, dice.scaled(500, 5000));
        }
        if (dice.chance(0.3)) {
            settings = settings.with(Setting.PAPER_FORWARDING, 1);
        }
        // In a third of the seeds, by a draw that has been made anyway, so that the others' stay as they are.
        if (Long.numberOfTrailingZeros(settings.get(Setting.RECENT_WRITE_SLOTS)) % 3 == 1) {
            settings = settings.with(Setting.HOT_READS_PER_SECOND, election / heartbeat - 2);
        }
        boolean disksKeepAll = Collections.disjoint(faults, DiskLoss.FAULTS);
        return disksKeepAll && dice.chance(0.1) ? settings.with(Setting.TRUST_DISK, 1) : settings;
    }

    private static Settings sometimes(Dice dice, Settings settings, Setting setting, long low, long high) {
        return dice.nextBoolean() ? settings.with(setting, dice.scaled(low, high)) : settings;
    }
}
