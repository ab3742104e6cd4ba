package io.lhstore.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ArchiveTest {
    @TempDir
    Path folder;

    @AutoClose
    final FakeS3 server = new FakeS3();

    ArchiveTest() throws IOException {}

    @Test
    void aNameIsClaimedOnce() throws IOException {
        for (Archive archive : List.of(s3(Map.of()), new FolderArchive(folder))) {
            assertThat(archive.claim("plan", new byte[] {1})).isTrue();
            assertThat(archive.claim("plan", new byte[] {2})).isFalse();
            assertThat(archive.readAll("plan")).containsExactly(1);
            assertThat(archive.list()).containsExactly("plan");
        }
    }

    @Test
    void aFileIsReadFromAnOffset() throws IOException {
        for (Archive archive : List.of(s3(Map.of()), new FolderArchive(folder))) {
            archive.write("file", out -> out.write(new byte[] {1, 2, 3, 4}));
            try (var in = archive.read("file", 1)) {
                assertThat(in.readAllBytes()).containsExactly(2, 3, 4);
            }
        }
    }

    @Test
    void onlyInASharedFolderMayTheGroupReadAndWrite() throws IOException {
        assertThat(modesOfANewPlace("private")).endsWith(" rw-------");
        Files.setAttribute(folder, "unix:mode", Integer.parseInt("2770", 8));
        assertThat(modesOfANewPlace("shared/monday")).matches("rwxrwx... rw-r-----");
    }

    private String modesOfANewPlace(String name) throws IOException {
        Path place = folder.resolve(name);
        Archive archive = new FolderArchive(place);
        archive.create();
        archive.write("file", out -> out.write(1));
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(place)) + " "
                + PosixFilePermissions.toString(Files.getPosixFilePermissions(place.resolve("file")));
    }

    @Test
    void aStalledPieceALostCompletionAndABrokenDownloadCostOnlyTime() throws IOException {
        Archive archive = s3(Map.of("LHSTORE_S3_TIMEOUT", "3"));
        byte[] content = new byte[9 << 20];
        new Random(1).nextBytes(content);
        var faults = List.of(server.stallAPiece, server.loseACompletion, server.breakADownload);
        faults.forEach(fault -> fault.set(true));
        archive.write("large", out -> out.write(content));
        assertThat(Arrays.mismatch(archive.readAll("large"), content)).isEqualTo(-1);
        assertThat(faults).noneMatch(fault -> fault.get());
    }

    @Test
    void throttlingIsWaitedOutButNotForEver() throws IOException {
        server.slowDowns.set(6);
        s3(Map.of()).write("small", out -> out.write(1));
        assertThat(server.slowDowns).hasValueLessThan(0);

        server.slowDowns.set(Integer.MAX_VALUE);
        assertThatThrownBy(s3(Map.of("LHSTORE_S3_PATIENCE", "2"))::list)
                .hasMessageContaining("gave up after 2 s: S3 answered 503 SlowDown");
    }

    @Test
    void keysAreRenewedThroughTheirFileAndNoTokenIsPrinted() throws IOException, InterruptedException {
        Path file = folder.resolve("credentials");
        String profile = "[default]\naws_access_key_id=%s\naws_secret_access_key=s\naws_session_token=t0ken\n";
        Files.writeString(file, profile.formatted("old"));
        Archive archive = s3(Map.of("AWS_SHARED_CREDENTIALS_FILE", file.toString()));
        assertThatThrownBy(archive::list)
                .isInstanceOf(PlaceRefusedException.class)
                .hasMessageContaining("403")
                .hasMessageNotContaining("t0ken");
        // The SDK looks at the file once a second.
        Thread.sleep(1500);
        Files.writeString(file, profile.formatted(server.key));
        assertThat(archive.list()).isEmpty();

        assertThatThrownBy(s3(Map.of("AWS_SESSION_TOKEN", "t0ken\nmore"))::list)
                .hasMessageContaining("AWS_SESSION_TOKEN")
                .hasMessageNotContaining("t0ken");
    }

    @Test
    void tenThousandPiecesHoldTwoTebibytes() {
        long sent = 0;
        for (int piece = 0; piece < 10_000; piece++) {
            sent += S3Archive.pieceBytes(sent);
        }
        assertThat(sent).isGreaterThan(2L << 40);
    }

    @Test
    void aLargePieceTakesNoMoreMemoryThanASmallOneAndCanBeSentAgain() throws IOException {
        Archive archive = new S3Archive("s3://b/monday", connection(Map.of()), _ -> 40 << 20);
        byte[] content = new byte[60 << 20];
        new Random(1).nextBytes(content);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        archive.write("large", out -> {
            long before = threads.getCurrentThreadAllocatedBytes();
            out.write(content, 0, 40 << 20);
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
            out.write(content, 40 << 20, 20 << 20);
            server.slowDowns.set(1);
        });
        assertThat(server.slowDowns).hasValueLessThan(0);
        assertThat(Arrays.mismatch(archive.readAll("large"), content)).isEqualTo(-1);
    }

    private Archive s3(Map<String, String> more) {
        return new S3Archive("s3://b/monday", connection(more));
    }

    private S3Connection connection(Map<String, String> more) {
        Map<String, String> environment = new HashMap<>(Map.of(
                "AWS_ENDPOINT_URL", server.endpoint(), "AWS_ACCESS_KEY_ID", server.key, "AWS_SECRET_ACCESS_KEY", "s"));
        environment.putAll(more);
        return new S3Connection(environment);
    }
}
