package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The expiry rules of a table. A paused one has been stopped, but stays until it is set again or dropped. */
public final class ExpiryRules {
    public static final int PAUSE_LEVEL = 7;

    /** With those that a restore brings. Every delta of the table carries them. */
    public static final int MOST = 64;

    private ExpiryRules() {}

    /** Those that are in force or paused. No two have one name. */
    public static List<SweepTask> in(List<ClusterJob> jobs) {
        return running(jobs)
                .filter(rule -> rule.getStage() != SweepPlan.Stage.STOPPING || rule.getPaused())
                .map(SweepPlan::getTask)
                .toList();
    }

    /** Those of the tables that a snapshot has, also if one has been dropped since. Its rule had its name first. */
    public static List<SweepTask> at(long snapshot, Layout layout) {
        Catalog then = new Catalog(TableSet.newBuilder()
                .addAllEntries(layout.catalog().at(snapshot))
                .build());
        Stream<SweepTask> dropped = layout.catalog().set().getEntriesList().stream()
                .sorted(Comparator.comparingLong(TableEntry::getDropped))
                .flatMap(table -> table.getRulesList().stream())
                .map(ExpiryRules::parse);
        Set<String> names = new HashSet<>();
        return Stream.concat(dropped, in(layout.jobs()).stream())
                .filter(rule -> then.exists(rule.getTable().getId()) && names.add(rule.getName()))
                .limit(MOST)
                .toList();
    }

    private static SweepTask parse(ByteString rule) {
        try {
            return SweepTask.parseFrom(rule);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the expiry rule of a dropped table is garbled", e);
        }
    }

    public static List<SweepTask> pausedIn(List<ClusterJob> jobs) {
        return running(jobs)
                .filter(SweepPlan::getPaused)
                .map(SweepPlan::getTask)
                .toList();
    }

    public static SweepPlan.Builder pause(SweepPlan.Builder rule) {
        return rule.setStage(SweepPlan.Stage.STOPPING).setPaused(true);
    }

    private static Stream<SweepPlan> running(List<ClusterJob> jobs) {
        return jobs.stream()
                .filter(SweepPlans::isRunning)
                .map(ClusterJob::getSweep)
                .filter(sweep -> SweepPlans.isRule(sweep.getTask()));
    }
}
