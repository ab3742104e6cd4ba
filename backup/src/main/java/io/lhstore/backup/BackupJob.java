package io.lhstore.backup;

import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.KeyGap;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Directs a backup. All that it knows is in the archive, so any node can take over, also after the command's death. */
final class BackupJob {
    private static final String PLAN = "plan.json";

    /** How long an interrupted backup can be resumed. Meanwhile nothing is cleaned up. */
    private static final Duration HOLD = Duration.ofMinutes(30);

    private static final long RENEWAL_NANOS = Duration.ofMinutes(1).toNanos();

    /** The parts are the buckets of a file of that size, whatever splits later. */
    record Plan(long job, long cluster, long timestamp, int buckets, List<Contents.Observer> observers) {}

    private final Store store;
    private final Archive archive;
    private final Crew crew;
    private final Errand job;
    private final Tally tally;
    private boolean held;
    private long renewedAt;

    BackupJob(Store store, Archive archive, Crew crew, Errand job, Tally tally) {
        this.store = store;
        this.archive = archive;
        this.crew = crew;
        this.job = job;
        this.tally = tally;
    }

    void run() throws IOException {
        Layout layout = store.admin().copying().layout();
        archive.create();
        Set<String> files = archive.list();
        long asked = job.getBackup().getTimestamp();
        if (files.stream().allMatch(name -> name.startsWith(PLAN) && name.endsWith(Durable.PARTIAL))) {
            try (Snapshot snapshot = asked == 0 ? store.snapshot() : store.snapshotAt(asked)) {
                Plan plan = new Plan(
                        job.getId(),
                        layout.parameters().getCluster(),
                        snapshot.timestamp(),
                        layout.buckets(),
                        observers(store.admin().copying().layout()));
                archive.write(PLAN, out -> Contents.JSON.writeValue(out, plan));
                copy(plan, snapshot, files);
            }
            return;
        }
        Plan plan = files.contains(PLAN) ? Contents.JSON.readValue(archive.readAll(PLAN), Plan.class) : null;
        boolean finished = files.contains(Contents.SUMS);
        if (plan == null || (plan.job() != job.getId() && !job.getResume())) {
            throw new IllegalArgumentException(archive + " is not empty: "
                    + (plan == null || finished
                            ? "a backup needs a new or empty place"
                            : "to finish the backup there, add --resume"));
        } else if (plan.cluster() != layout.parameters().getCluster() || (asked != 0 && asked != plan.timestamp())) {
            throw new IllegalArgumentException("the backup in " + archive + " is of another cluster or timestamp");
        } else if (finished) {
            report(Contents.read(archive));
            return;
        }
        try (Snapshot snapshot = store.snapshotAt(plan.timestamp())) {
            copy(plan, snapshot, files);
        }
    }

    private void copy(Plan plan, Snapshot snapshot, Set<String> files) throws IOException {
        tally.update(state -> state.setTimestamp(plan.timestamp()));
        Map<String, String> written = new HashMap<>();
        files.forEach(name -> written.put(PartFile.stem(name), name));
        List<Dispatcher.Part> parts = IntStream.range(0, plan.buckets())
                .mapToObj(bucket -> Range.of(bucket, Lh.bucketLevel(bucket, plan.buckets())))
                .map(range -> new Dispatcher.Part(range.first(), () -> errand(range, plan, written)))
                .toList();
        hold(snapshot);
        List<Dispatcher.Result> results = new Dispatcher(crew, job, tally, parts).run(_ -> {
            if (held && System.nanoTime() - renewedAt > RENEWAL_NANOS) {
                hold(snapshot);
            }
        });

        Set<String> present = archive.list();
        SortedMap<String, String> sums = new TreeMap<>();
        Gaps gaps = new Gaps();
        for (Dispatcher.Result result : results) {
            if (!present.contains(result.file())) {
                throw new IllegalArgumentException(
                        archive + " is not the same place for every node: " + result.file() + " is missing here");
            }
            sums.put(result.file(), result.state().getSha256());
            result.state().getGapsList().forEach(gap -> gaps.add(Gap.decode(gap)));
        }
        List<KeyGap> leftOut = gaps.list().stream().map(Gap::encoded).toList();
        if (!leftOut.isEmpty() && !job.getSkipUnavailable()) {
            throw new IllegalArgumentException(
                    "this backup was begun with --skip-unavailable, and must be finished with it");
        }
        Contents contents = new Contents(plan.timestamp(), tally.state().getKeys(), leftOut, plan.observers(), sums);
        report(contents);
        contents.write(archive);
        if (held) {
            store.admin().holds().release(holdName(snapshot));
        }
    }

    private static List<Contents.Observer> observers(Layout layout) {
        return layout.observers().getObserversList().stream()
                .map(observer -> new Contents.Observer(
                        observer.getName(),
                        observer.hasColumnPrefix()
                                ? HexFormat.of()
                                        .formatHex(observer.getColumnPrefix().toByteArray())
                                : null))
                .toList();
    }

    /** A file that an earlier director had written is read again for its checksum. */
    private static Errand.Builder errand(Range range, Plan plan, Map<String, String> written) {
        long timestamp = plan.timestamp();
        String file = written.get(PartFile.stem(range, timestamp));
        return file != null
                ? Errand.newBuilder().setRead(Errand.Read.newBuilder().setFile(file))
                : Errand.newBuilder()
                        .setSave(Errand.Save.newBuilder()
                                .setFile(PartFile.name(
                                        range,
                                        timestamp,
                                        ThreadLocalRandom.current().nextInt()))
                                .setTimestamp(timestamp)
                                .setObserved(!plan.observers().isEmpty())
                                .setFirst(range.first())
                                .setLast(range.last()));
    }

    /**
     * With a client's certificate, in a cluster that is being upgraded, or with no control group, the open snapshot must
     * do. The backup is as good, and only can't outlive its director.
     */
    private void hold(Snapshot snapshot) {
        try {
            store.admin().holds().create(holdName(snapshot), snapshot, HOLD);
            held = true;
            renewedAt = System.nanoTime();
        } catch (RefusedException | UnavailableException e) {
            // As above.
        }
    }

    private static String holdName(Snapshot snapshot) {
        return "backup-" + snapshot.timestamp();
    }

    private void report(Contents contents) {
        tally.update(state -> state.setTimestamp(contents.timestamp())
                .setKeys(contents.keys())
                .addAllGaps(contents.gaps()));
    }
}
