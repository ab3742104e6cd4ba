package io.lhstore.backup;

import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.KeyGap;
import java.io.IOException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Directs a restore: every file is checked before any is loaded. Its progress is kept in the cluster itself. */
final class RestoreJob {
    private static final KeyGap EVERYTHING = KeyGap.newBuilder().setLast(-1).build();

    private final Store store;
    private final Crew crew;
    private final Errand job;
    private final Tally tally;
    private final Contents contents;
    private final List<Contents.Part> files;

    RestoreJob(Store store, Archive archive, Crew crew, Errand job, Tally tally) throws IOException {
        this.store = store;
        this.crew = crew;
        this.job = job;
        this.tally = tally;
        contents = Contents.read(archive);
        files = contents.parts();
    }

    void run() throws IOException {
        tally.update(state -> state.setTimestamp(contents.timestamp()));
        if (!contents.gaps().isEmpty() && !job.getSkipUnavailable()) {
            throw new IllegalArgumentException("the backup is partial, since it was taken with --skip-unavailable:"
                    + " --check lists what it lacks, and --skip-unavailable restores the rest");
        } else if (job.getRestore().getRangesCount() > 0) {
            refill(job.getRestore().getRangesList());
        } else {
            restore();
        }
        boolean whole = job.getRestore().getRangesCount() == 0;
        tally.update(state -> state.addAllGaps(contents.gaps()).setKeys(whole ? contents.keys() : state.getKeys()));
    }

    private void restore() throws IOException {
        store.admin().copying().upgradedLayout();
        try (Snapshot now = store.snapshot()) {
            check(partsBesides(BitSet.valueOf(RestoreMark.find(now, contents.identity(), job.getId(), job.getResume())
                    .done())));
        }
        RestoreMark mark = RestoreMark.set(store, contents.identity(), job.getId(), job.getResume());
        // Loads notify nobody, so only what was pending will be.
        for (Contents.Observer observer : contents.observers()) {
            if (observer.columnPrefix() == null) {
                store.observers().define(observer.name());
            } else {
                store.observers().define(observer.name(), HexFormat.of().parseHex(observer.columnPrefix()));
            }
        }
        BitSet done = BitSet.valueOf(mark.done());
        List<Integer> parts = partsBesides(done);
        load(parts, List.of(EVERYTHING), mark.since(), results -> {
            results.keySet().forEach(index -> done.set(parts.get(index)));
            mark.record(store, done);
        });
        RestoreMark.clear(store);
    }

    private void refill(List<KeyGap> ranges) throws IOException {
        store.admin().copying().upgradedLayout();
        List<Integer> parts = partsBesides(new BitSet()).stream()
                .filter(part -> ranges.stream()
                        .anyMatch(range ->
                                files.get(part).range().overlaps(new Range(range.getFirst(), range.getLast()))))
                .toList();
        check(parts);
        load(parts, ranges, contents.timestamp(), _ -> {});
    }

    private void check(List<Integer> parts) throws IOException {
        BackupCheck.run(contents, parts.stream().map(files::get).toList(), crew, job, tally);
    }

    private void load(
            List<Integer> parts, List<KeyGap> ranges, long since, Consumer<Map<Integer, Dispatcher.Result>> beat)
            throws IOException {
        // Applications may have stored timestamps, so this cluster must not issue those again.
        store.admin().advanceOracle(contents.timestamp());
        List<String> observers = store.observers().definitions().stream()
                .map(Observers.Definition::name)
                .toList();
        tally.update(state -> state.setChecking(false));
        read(
                parts,
                Errand.Read.newBuilder()
                        .addAllLoad(ranges)
                        .setSince(since)
                        .addAllObservers(observers)
                        .build(),
                beat);
    }

    private void read(List<Integer> parts, Errand.Read how, Consumer<Map<Integer, Dispatcher.Result>> beat)
            throws IOException {
        List<Dispatcher.Part> errands = parts.stream()
                .map(files::get)
                .map(file -> new Dispatcher.Part(
                        file.range().first(),
                        () -> Errand.newBuilder().setRead(contents.reading(file).mergeFrom(how))))
                .toList();
        new Dispatcher(crew, job, tally, errands).run(beat);
    }

    private List<Integer> partsBesides(BitSet done) {
        return IntStream.range(0, files.size())
                .filter(part -> !done.get(part))
                .boxed()
                .toList();
    }
}
