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
        GeneratedBackup.main(new String[] {folder.toString(), "10", "4"});
        long link = Contents.read(new FolderArchive(folder)).backup();

        assertThat(loadsAfterThreePartsOf(link)).isEqualTo(1);
        assertThat(loadsAfterThreePartsOf(link + 1)).isEqualTo(4);
    }

    private int loadsAfterThreePartsOf(long link) throws IOException {
        Archive archive = new FolderArchive(folder);
        Contents contents = Contents.read(archive);
        ClusterJob.Builder job = ClusterJob.newBuilder()
                .setRestore(RestorePlan.newBuilder()
                        .setUrl(archive.url())
                        .setBackup(contents.identity())
                        .setBackupTimestamp(contents.timestamp()));
        job.getProgressBuilder()
                .setCheckpoint(RestoreCheckpoint.newBuilder()
                        .setChecked(archive.url())
                        .setLink(link)
                        .setDone(ByteString.fromHex("07"))
                        .build()
                        .toByteString());
        loads.clear();
        RestoreWork work = new RestoreWork(this);
        work.run(job.build(), new Tally());
        assertThat(RestoreCheckpoint.parseFrom(
                                work.progress(ErrandState.getDefaultInstance()).getCheckpoint())
                        .getLink())
                .isEqualTo(contents.backup());
        return loads.size();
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
