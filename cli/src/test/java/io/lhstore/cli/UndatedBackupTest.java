package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.CodedOutputStream;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Sweep;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Response;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Refills from a backup without commits, as early releases took them. */
@NullMarked
@Timeout(300)
class UndatedBackupTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void oneThatWasTakenDuringADeletionIsRefusedUnlessItsKeysAreAllowedBack() throws Exception {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests()
                                .nodes(3)
                                .replicas(1)
                                .buckets(3)
                                .retention(Duration.ofHours(1)));
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            long commit;
            try (var tx = store.begin()) {
                for (int row = 0; row < 100; row++) {
                    tx.put(Key.of("site" + row), new byte[1]);
                }
                commit = tx.commit();
            }
            List<Entry> saved = BackupTest.everything(store);
            Sweep deletion = store.admin().sweeps().run(Sweep.Task.delete().rowPrefix("site"));
            Path backup = folder.resolve("backup");
            store.admin().backups().save(backup.toUri().toString(), deletion.timestamp());
            forget(commit, backup);
            cluster.kill(3);
            Files.move(cluster.data(3), folder.resolve("lost"));
            cluster.start(3);

            Cli.Result refused = cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "backup");

            assertThat(refused.err()).contains("sweep " + deletion.id(), "--allow-deleted-keys");
            assertThat(store.admin().recovery().last()).isEmpty();

            cli.run("recover", "--lost", "3", "--accept-loss");
            assertThat(cli.run("recover", "--accept-loss", "--backup", "backup").err())
                    .contains("--allow-deleted-keys");
            assertThat(store.admin().restores().awaiting()).isNotEmpty();

            cli.run("recover", "--accept-loss", "--backup", "backup", "--allow-deleted-keys")
                    .ok();
            assertThat(BackupTest.everything(store)).isNotEmpty().isSubsetOf(saved);
        }
    }

    @Test
    void aDatedOneIsRefusedIfARuleWasDroppedInTheMiddleOfAPass() throws Exception {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(3).replicas(1).buckets(3));
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            store.transact(tx -> {
                IntStream.range(0, 100).forEach(row -> tx.put(Key.of("site" + row), new byte[1]));
                return null;
            });
            store.admin().backups().save(folder.resolve("backup").toUri().toString());
            long due = store.timestamp() + Timestamps.ofMillis(2000);
            await().until(() -> Math.min(store.timestamp(), Timestamps.ofMillis(System.currentTimeMillis())) > due);
            cluster.kill(3);
            cli.run("expire", "set", "old", "--row-prefix", "site", "--after", "1s")
                    .ok();
            await().until(() -> store.admin().sweeps().list().getFirst().timestamp() != 0);
            cli.run("expire", "drop", "old").ok();
            Files.move(cluster.data(3), folder.resolve("lost"));
            cluster.start(3);

            assertThat(cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "backup")
                            .err())
                    .contains("the rule old", "--allow-deleted-keys");
            assertThat(store.admin().recovery().last()).isEmpty();
        }
    }

    /** Sets that commit to 0 in each file, and mends the checksums. */
    private static void forget(long commit, Path backup) throws IOException, NoSuchAlgorithmException {
        String dated = Response.Entry.newBuilder()
                .setCommit(commit)
                .build()
                .toByteString()
                .toString(ISO_8859_1);
        int tag = CodedOutputStream.computeTagSize(Response.Entry.COMMIT_FIELD_NUMBER);
        String undated = dated.substring(0, tag) + "\0".repeat(Long.BYTES);
        List<Path> parts;
        try (Stream<Path> files = Files.list(backup)) {
            parts = files.filter(file -> file.toString().endsWith(".keys")).toList();
        }
        Path manifest = backup.resolve("manifest.json");
        Path sums = backup.resolve("SHA256SUMS");
        String manifestSum = sha256(manifest);
        for (Path part : parts) {
            String sum = sha256(part);
            replace(part, dated, undated);
            byte[] bytes = Files.readAllBytes(part);
            int end = bytes.length - Integer.BYTES;
            CRC32C crc = new CRC32C();
            crc.update(bytes, 0, end);
            ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(end, (int) crc.getValue());
            Files.write(part, bytes);
            replace(manifest, sum, sha256(part));
            replace(sums, sum, sha256(part));
        }
        replace(sums, manifestSum, sha256(manifest));
    }

    private static void replace(Path file, String old, String text) throws IOException {
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace(old, text), ISO_8859_1);
    }

    private static String sha256(Path file) throws IOException, NoSuchAlgorithmException {
        return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file)));
    }
}
