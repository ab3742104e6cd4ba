package io.lhstore.backup;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.Strays;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.Reading;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.RestoreCheckpoint;
import io.lhstore.protocol.wire.RestorePlan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The work of a restore whose ranges are closed: every file is checked before any is loaded. */
final class RestoreWork implements Carrier.Work {
    private final Crew crew;

    /** As this try found it. */
    private volatile RestoreCheckpoint inherited;

    private volatile RestoreCheckpoint reached;

    RestoreWork(Crew crew) {
        this.crew = crew;
        inherited = RestoreCheckpoint.getDefaultInstance();
        reached = inherited;
    }

    @Override
    public void run(ClusterJob job, Tally tally) throws IOException {
        RestorePlan plan = job.getRestore();
        inherited = RestoreCheckpoint.parseFrom(job.getProgress().getCheckpoint());
        reached = inherited;
        try (Reading point = new Reading(Archive.at(plan.getUrl()), plan.getBackupTimestamp(), tally)) {
            if (!point.identity().equals(plan.getBackup())) {
                throw new IllegalArgumentException(plan.getUrl() + " holds another backup than when the restore began");
            }
            load(point.chain(), job, tally);
            point.release();
        }
    }

    /** What is left of a checkpoint if the work is divided so. To load a part again does no harm. */
    private static RestoreCheckpoint under(ByteString division, RestoreCheckpoint checkpoint) {
        return checkpoint.getDivision().equals(division) ? checkpoint : RestoreCheckpoint.getDefaultInstance();
    }

    /** The link's id is too little, since a merge gives its result the id of the last point in it. */
    private static ByteString division(long link, List<Contents.Part> parts, List<Contents.Part> strays) {
        ByteBuffer all = ByteBuffer.allocate(2 * Long.BYTES * (1 + parts.size() + strays.size()));
        all.putLong(link).putLong(parts.size());
        Stream.concat(parts.stream(), strays.stream())
                .forEach(part ->
                        all.putLong(part.range().first()).putLong(part.range().last()));
        return ByteString.copyFrom(Digests.of("SHA-256").digest(all.array()));
    }

    private void load(Chain chain, ClusterJob job, Tally tally) throws IOException {
        RestorePlan plan = job.getRestore();
        Errand place = Errand.newBuilder().setUrl(plan.getUrl()).build();
        List<Range> ranges = Restorations.ranges(plan);
        List<Contents.Part> parts = chain.largest().contents().partsIn(ranges);
        Strays strays = new Strays(chain.links().getFirst(), ranges);
        long link = chain.largest().contents().backup();
        ByteString division = division(link, parts, strays.otherFiles());
        inherited = under(division, reached);
        reached = inherited;
        if (!inherited.getChecked().equals(plan.getUrl())) {
            BackupCheck.run(chain, ranges, crew, place, tally);
            inherited = inherited.toBuilder()
                    .setChecked(plan.getUrl())
                    .setLink(link)
                    .setDivision(division)
                    .build();
            reached = inherited;
        }
        tally.update(state -> state.clear());
        BitSet done = BitSet.valueOf(inherited.getDone().asReadOnlyByteBuffer());
        List<Dispatcher.Part> all = new ArrayList<>();
        parts.forEach(part -> all.add(errand(part, job, () -> loading(chain, part, ranges, strays))));
        strays.otherFiles().forEach(file -> all.add(errand(file, job, () -> strays.loading(file))));
        List<Integer> left =
                IntStream.range(0, all.size()).filter(i -> !done.get(i)).boxed().toList();
        List<Dispatcher.Part> errands = left.stream().map(all::get).toList();
        new Dispatcher(crew, place, tally, errands).run(results -> reach(left, results));
    }

    private static Dispatcher.Part errand(Contents.Part part, ClusterJob job, Supplier<Errand.Read.Builder> read) {
        return new Dispatcher.Part(
                part.range().first(),
                () -> Errand.newBuilder().setRead(read.get().setRound(job.getRound())));
    }

    private static Errand.Read.Builder loading(Chain chain, Contents.Part part, List<Range> ranges, Strays strays) {
        List<Range> wanted = Chain.within(part, ranges);
        Errand.Read.Builder read = Errand.Read.newBuilder().addAllLinks(chain.filesFor(part, wanted));
        wanted.forEach(range ->
                read.addLoad(KeyGap.newBuilder().setFirst(range.first()).setLast(range.last())));
        strays.assign(read, part.range());
        return read;
    }

    private void reach(List<Integer> left, Map<Integer, Dispatcher.Result> results) {
        BitSet done = BitSet.valueOf(inherited.getDone().asReadOnlyByteBuffer());
        RestoreCheckpoint.Builder next = inherited.toBuilder();
        results.forEach((index, result) -> {
            done.set(left.get(index));
            next.setParts(next.getParts() + 1)
                    .setKeys(next.getKeys() + result.state().getKeys())
                    .setBytes(next.getBytes() + result.state().getBytes());
        });
        reached = next.setDone(ByteString.copyFrom(done.toByteArray())).build();
    }

    @Override
    public JobProgress.Builder progress(ErrandState state) {
        RestoreCheckpoint before = state.getChecking() ? RestoreCheckpoint.getDefaultInstance() : inherited;
        return JobProgress.newBuilder()
                .setCheckpoint(reached.toByteString())
                .setChecking(state.getChecking())
                .setKeys(before.getKeys() + state.getKeys())
                .setBytes(before.getBytes() + state.getBytes())
                .setPartsDone(before.getParts() + state.getPartsDone())
                .setParts(before.getParts() + state.getParts());
    }
}
