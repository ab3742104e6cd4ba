package io.lhstore.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.profiles.internal.ProfileFileReader;

@Timeout(60)
class S3FaultsTest {
    @TempDir
    Path folder;

    @AutoClose
    final FakeS3 server = new FakeS3();

    S3FaultsTest() throws IOException {}

    @Test
    void aListingThatBreaksOffIsAskedForAgain() throws IOException {
        Archive archive = archive();
        archive.write("file", out -> out.write(1));
        server.breakAListing.set(true);

        assertThat(archive.list()).containsExactly("file");
        assertThat(server.breakAListing).isFalse();
    }

    @Test
    void soIsOneThatBreaksOffAfterItsHeaders() throws IOException {
        server.brokenListing = "";
        server.breakAListing.set(true);

        assertThat(archive().list()).isEmpty();
        assertThat(server.breakAListing).isFalse();
    }

    @Test
    void anUploadWhoseEndGetsAnEmptyAnswerIsEndedAgain() throws IOException {
        Archive archive = archive();
        server.skipACompletion.set(true);

        archive.write("file", out -> out.write(new byte[9 << 20]));

        assertThat(server.skipACompletion).isFalse();
        assertThat(archive.list()).containsExactly("file");
    }

    @Test
    void aFileOfKeysMayBeEmptyForAMoment() throws Exception {
        Archive archive = archive();
        Files.writeString(folder.resolve("keys"), "");
        FutureTask<Set<String>> listing = new FutureTask<>(archive::list);
        Thread caller = Thread.ofPlatform().start(listing);
        while (caller.isAlive() && caller.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }

        writeKeys("keys");

        assertThat(listing.get()).isEmpty();
    }

    @Test
    void aFileOfKeysMayBeReplacedByAnOlderOne() throws IOException {
        Archive archive = archive();
        assertThat(archive.list()).isEmpty();
        server.key = "renewed";
        assertThatThrownBy(archive::list).isInstanceOf(PlaceRefusedException.class);

        Path older = Files.setLastModifiedTime(writeKeys("older"), FileTime.fromMillis(0));
        Files.move(older, folder.resolve("keys"), StandardCopyOption.REPLACE_EXISTING);

        assertThat(archive.list()).isEmpty();
    }

    @Test
    void theReaderOfKeyFilesLogsNothingSinceItWouldQuoteTheirLines() {
        assertThat(LoggerFactory.getLogger(ProfileFileReader.class).isWarnEnabled())
                .isFalse();
    }

    @Test
    void aNameIsClaimedOnceOnAServerThatIgnoresConditions() throws IOException {
        server.heedsConditions = false;
        assertThat(archive().claim("plan", new byte[] {1})).isTrue();
        assertThat(archive().claim("plan", new byte[] {2})).isFalse();
    }

    @Test
    void soItIsIfTheServerAlsoListsLate() throws IOException {
        server.heedsConditions = false;
        AtomicInteger requests = new AtomicInteger();
        server.beforeRequest = () -> server.listsNewFiles = requests.incrementAndGet() > 6;
        assertThat(archive().claim("plan", new byte[] {1})).isTrue();
        requests.set(0);

        assertThat(archive().claim("plan", new byte[] {2})).isFalse();
        assertThat(archive().readAll("plan")).containsExactly(1);
    }

    @Test
    void aServerThatHeedsConditionsNeedNotListTheBallots() throws IOException {
        server.listsNewFiles = false;
        assertThat(archive().claim("plan", new byte[] {1})).isTrue();
        assertThat(archive().claim("plan", new byte[] {2})).isFalse();
    }

    @Test
    void nothingIsClaimedOnAServerThatDoesNeither() {
        server.heedsConditions = false;
        server.listsNewFiles = false;
        assertThatThrownBy(() -> archive(15).claim("plan", new byte[] {1}))
                .hasMessageContaining("ignores If-None-Match");
    }

    /** A claim takes six requests. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aClaimThatIsHeldUpAtAnyRequestReplacesNoFile(int request) throws Exception {
        server.heedsConditions = false;
        Archive archive = archive();
        FutureTask<Outcome> rival = new FutureTask<>(() -> claim(archive, 2));
        AtomicInteger requests = new AtomicInteger();
        server.beforeRequest = () -> {
            if (requests.incrementAndGet() == request) {
                rival.run();
            }
        };

        Outcome late = claim(archive, 1);

        assertThat(rival).isDone();
        assertThat(late.file).isEqualTo(rival.get().file);
        assertThat(late.won).isEqualTo(late.file == 1);
        assertThat(rival.get().won).isEqualTo(late.file == 2);
        assertThat(archive.list()).containsExactly("SHA256SUMS");
    }

    private record Outcome(boolean won, int file) {}

    private static Outcome claim(Archive archive, int content) throws IOException {
        return new Outcome(archive.claim("SHA256SUMS", new byte[] {(byte) content}), archive.readAll("SHA256SUMS")[0]);
    }

    private Path writeKeys(String name) throws IOException {
        return Files.writeString(
                folder.resolve(name), "[default]\naws_access_key_id=" + server.key + "\naws_secret_access_key=s\n");
    }

    @ParameterizedTest
    @CsvSource({"'', Enabled, false", "mon, Enabled, false", "tuesday, Enabled, true", "'', Disabled, true"})
    void versionsThatMayNotBeDeletedAreReportedUnlessARuleExpiresThem(String prefix, String status, boolean reported)
            throws IOException {
        Archive archive = archive();
        Archive link = archive.child("link");
        assertThat(archive.keepsDeleted()).isEmpty();
        link.write("file", out -> out.write(1));
        link.erase();
        assertThat(archive.keepsDeleted()).get().asString().contains("no space is freed", "s3:DeleteObjectVersion");

        server.lifecycleRules = """
        <Rule><Status>%s</Status><Filter><Prefix>%s</Prefix></Filter>
        <NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration></Rule>""".formatted(status, prefix);
        link.erase();
        assertThat(archive.keepsDeleted().isPresent()).isEqualTo(reported);
    }

    private Archive archive() throws IOException {
        return archive(300);
    }

    private Archive archive(int patienceSeconds) throws IOException {
        return new S3Archive(
                "s3://b/monday",
                new S3Connection(Map.of(
                        "AWS_ENDPOINT_URL",
                        server.endpoint(),
                        "LHSTORE_S3_PATIENCE",
                        String.valueOf(patienceSeconds),
                        "AWS_SHARED_CREDENTIALS_FILE",
                        writeKeys("keys").toString())));
    }
}
