package io.lhstore.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.FolderArchive;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.PartReader;
import io.lhstore.backup.format.Tally;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.RestoreCheckpoint;
import io.lhstore.protocol.wire.RestorePlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreWorkTest implements Crew {
    @TempDir
    Path folder;

    private final List<Errand> loads = new CopyOnWriteArrayList<>();

    @Test
    void partsCountAsLoadedOnlyIfNoMergeHasReplacedTheirLink() throws IOException {
        Path first = backup("first", 4);
        RestoreCheckpoint saved = threeParts(restore(first, RestoreCheckpoint.getDefaultInstance()));

        RestoreCheckpoint again = threeParts(restore(first, saved));
        assertThat(loads).hasSize(1);
        restore(backup("merged", 8), again);
        assertThat(loads).hasSize(8);
    }

    @Test
    void norIfTheLinkHasKeptItsIdAndGotOtherParts() throws IOException {
        RestoreCheckpoint saved = threeParts(restore(backup("first", 4), RestoreCheckpoint.getDefaultInstance()));
        Path merged = backup("merged", 8);
        long link = Contents.read(new FolderArchive(merged)).backup();

        restore(merged, saved.toBuilder().setLink(link).build());
        assertThat(loads).hasSize(8);
    }

    @Test
    void aPositionThatDoesNotSayWhatItBelongsToCountsForNothing() throws IOException {
        Path first = backup("first", 4);
        RestoreCheckpoint saved = threeParts(restore(first, RestoreCheckpoint.getDefaultInstance()));

        restore(first, saved.toBuilder().clearLink().clearDivision().build());
        assertThat(loads).hasSize(4);
    }

    private Path backup(String name, int parts) throws IOException {
        Path place = folder.resolve(name);
        GeneratedBackup.main(new String[] {place.toString(), "10", Integer.toString(parts)});
        return place;
    }

    private static RestoreCheckpoint threeParts(RestoreCheckpoint whole) {
        return whole.toBuilder().setDone(ByteString.fromHex("07")).build();
    }

    private RestoreCheckpoint restore(Path place, RestoreCheckpoint from) throws IOException {
        Archive archive = new FolderArchive(place);
        Contents contents = Contents.read(archive);
        ClusterJob.Builder job = ClusterJob.newBuilder()
                .setRestore(RestorePlan.newBuilder()
                        .setUrl(archive.url())
                        .setBackup(contents.identity())
                        .setBackupTimestamp(contents.timestamp()));
        job.getProgressBuilder().setCheckpoint(from.toByteString());
        loads.clear();
        RestoreWork work = new RestoreWork(this);
        work.run(job.build(), new Tally());
        RestoreCheckpoint end = RestoreCheckpoint.parseFrom(
                work.progress(ErrandState.getDefaultInstance()).getCheckpoint());
        assertThat(end.getLink()).isEqualTo(contents.backup());
        return end;
    }

    @Override
    public Roll roll() {
        return new Roll(List.of(""), _ -> "");
    }

    @Override
    public ErrandState run(String worker, Errand errand, Consumer<ErrandState> progress) throws IOException {
        Tally tally = new Tally();
        if (errand.getRead().getLoadCount() == 0) {
            PartReader.check(Archive.at(errand.getUrl()), errand.getRead(), tally);
        } else {
            loads.add(errand);
        }
        return tally.state();
    }
}
