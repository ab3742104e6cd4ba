package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.backup.LocalBackups;
import io.lhstore.cli.backup.BackupCommands;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup that ends well is in its place, and one that is called whole is. */
@Timeout(120)
class WholeBackupTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Backups backups;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(4));
        store = cluster.builder().connect();
        BackupTest.fill(store, 1);
        backups = LocalBackups.of(store);
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void ofBackupsThatRaceForAPlaceExactlyOneEndsWell() {
        for (int round = 0; round < 5; round++) {
            String url = url("race" + round);
            List<CompletableFuture<Backups.Progress>> racers = Stream.generate(
                            () -> CompletableFuture.supplyAsync(() -> backups.save(url), Thread::startVirtualThread)
                                    .exceptionally(_ -> null))
                    .limit(6)
                    .toList();
            assertThat(racers.stream().map(CompletableFuture::join).filter(Objects::nonNull))
                    .map(Backups.Progress::timestamp)
                    .containsExactly(backups.check(url).timestamp());
        }
    }

    @Test
    void aFinishedBackupIsNotResumed() {
        backups.resuming(true).save(url("nightly"));
        assertThatThrownBy(() -> backups.resuming(true).save(url("nightly"))).hasMessageContaining("finished");
    }

    @Test
    void aResumedBackupWritesAgainWhatWasDamagedMeanwhile() throws IOException {
        backups.save(url("resumed"));
        Files.delete(folder.resolve("resumed/SHA256SUMS"));
        Files.delete(folder.resolve("resumed/manifest.json"));
        List<Path> parts = parts("resumed");
        Files.write(parts.get(0), new byte[0]);
        byte[] flipped = Files.readAllBytes(parts.get(1));
        flipped[flipped.length - 20] ^= 1;
        Files.write(parts.get(1), flipped);
        Files.copy(parts.get(3), parts.get(2), StandardCopyOption.REPLACE_EXISTING);

        assertThat(backups.resuming(true).save(url("resumed")).keys()).isEqualTo(500);
        assertThat(backups.check(url("resumed")).keys()).isEqualTo(500);
        assertThat(folder.resolve("resumed/SHA256SUMS"))
                .content()
                .contains(name(parts.get(3)))
                .doesNotContain(name(parts.get(0)), name(parts.get(1)), name(parts.get(2)));
    }

    @Test
    void freshChecksumsHideNeitherAnEmptiedFileNorAnotherBackups() throws Exception {
        backups.save(url("older"));
        backups.save(url("format3"));
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/saved-backups/format-2.zip"))) {
            SavedStore.copyTree(zip.getPath("backup"), folder.resolve("format2"));
        }
        for (String place : List.of("format2", "format3")) {
            backups.check(url(place));
            Path part = parts(place).getFirst();
            Files.write(part, new byte[0]);
            assertRefusedWithFreshChecksums(place);

            Path foreign = parts("older").getFirst();
            Files.delete(part);
            Files.copy(foreign, part.resolveSibling(foreign.getFileName()));
            assertRefusedWithFreshChecksums(place);
        }
    }

    @Test
    void aMistypedUrlIsNotTakenForAFolder() {
        for (String place : List.of("s3:/backups/monday", "s3//backups", "s3:backups", "file:/backups", " s3://b")) {
            assertThatThrownBy(() -> BackupCommands.urlOf(place)).hasMessageContaining("mistyped URL");
        }
        assertThat(BackupCommands.urlOf("2027-01-07T09:00")).startsWith("file:///");
    }

    @Test
    void aScanGoesOnAfterAnyKeyAsItWasPrinted() {
        try (LocalCluster other = LocalCluster.at(folder.resolve("odd"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1))) {
            Cli cli = new Cli(folder, other.addresses());
            cli.piped("""
                    {"row":"a\\\\b\\tc","column":"a\\tb","value":"v"}
                    {"row":"a\\\\b\\tc","column":"aB","value":"v"}
                    {"rowBase64":"/wE=","value":"v"}
                    {"row":"--json","column":"--","value":"v"}
                    """, "import", "-").ok();
            String[] lines = cli.run("scan").ok().split("\n");
            assertThat(lines).hasSize(4);
            for (int i = 0; i < lines.length; i++) {
                String[] key = lines[i].split("\t", -1);
                assertThat(cli.run("scan", "--after-row", key[0], "--after-column", key[1])
                                .ok()
                                .lines())
                        .containsExactly(Arrays.copyOfRange(lines, i + 1, lines.length));
            }
        }
    }

    private static void assertRefusedWithFreshChecksums(String place) throws Exception {
        StringBuilder sums = new StringBuilder();
        for (Path file : Stream.concat(parts(place).stream(), Stream.of(folder.resolve(place, "manifest.json")))
                .toList()) {
            byte[] sum = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file));
            sums.append("%s  %s\n".formatted(HexFormat.of().formatHex(sum), name(file)));
        }
        Files.writeString(folder.resolve(place, "SHA256SUMS"), sums);
        assertThatThrownBy(() -> backups.check(url(place))).hasMessageContaining("damaged");
    }

    private static List<Path> parts(String place) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(place))) {
            return files.filter(file -> name(file).endsWith(".keys")).sorted().toList();
        }
    }

    private static String name(Path file) {
        return file.getFileName().toString();
    }

    private static String url(String place) {
        return "file://" + folder.resolve(place);
    }
}
