package io.lhstore.backup.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.Response;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class PartReaderTest {
    private static final PartLabel LABEL = PartFile.label(1, 2, 0, 3, Range.ALL);

    private final List<Response.Entry> entries =
            IntStream.range(0, 3000).mapToObj(i -> entry("key" + i)).toList();
    private final List<Response.Entry> loaded = new ArrayList<>();

    @Test
    void aSoundFileIsLoadedWhole() throws IOException {
        load(file(entries), file(entries));

        assertThat(loaded.equals(entries)).isTrue();
    }

    @Test
    void noKeyIsLoadedFromBytesThatChangedAtEitherReading() throws IOException {
        List<Response.Entry> wrong = new ArrayList<>(entries);
        wrong.set(1500, entry("stray00"));
        byte[] sound = file(entries);

        for (byte[] damaged : List.of(file(wrong), Arrays.copyOf(sound, 2 << 20), new byte[0])) {
            for (byte[][] readings : new byte[][][] {{damaged, sound}, {sound, damaged}, {damaged, damaged}}) {
                loaded.clear();
                assertThatThrownBy(() -> load(readings)).isInstanceOf(DamagedBackupException.class);
                assertThat(loaded.equals(entries.subList(0, loaded.size()))).isTrue();
            }
        }
    }

    @Test
    void blocksGiveBackEntriesOfAnySizeAndNoticesAndShowDamage() throws IOException {
        Random random = new Random(1);
        List<Response.Entry> mixed = new ArrayList<>();
        List<ByteString> notices = entries.stream().map(Response.Entry::getKey).toList();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PartFile file = new PartFile(bytes, LABEL, true);
        for (Response.Entry entry : entries) {
            byte[] noise = new byte[random.nextInt(40_000)];
            random.nextBytes(noise);
            mixed.add(
                    random.nextInt(100) > 0
                            ? entry
                            : entry.toBuilder()
                                    .setValue(ByteString.copyFrom(noise))
                                    .build());
            file.write(mixed.getLast());
        }
        for (ByteString notice : notices) {
            file.writeNotice(notice);
        }
        file.finish(List.of());
        byte[] sound = bytes.toByteArray();
        assertThat(sound.length).isLessThan(file(mixed).length / 3);

        Errand.Read unsummed = Errand.Read.newBuilder()
                .setFile(PartFile.name(LABEL, 0))
                .setLabel(LABEL)
                .build();
        Errand.Read read = unsummed.toBuilder()
                .setSha256(HexFormat.of().formatHex(Digests.of("SHA-256").digest(sound)))
                .build();
        List<ByteString> noticed = new ArrayList<>();
        try (PartReader reader = PartReader.verified(serving(sound, sound), read, new Tally(), noticed::add)) {
            for (Response.Entry entry; (entry = reader.next()) != null; ) {
                loaded.add(entry);
            }
        }
        assertThat(loaded.equals(mixed) && noticed.equals(notices)).isTrue();

        for (int at = 0; at < 300; at++) {
            byte[] damaged = sound.clone();
            damaged[at] ^= (byte) (1 << random.nextInt(8));
            assertThatThrownBy(() -> PartReader.check(serving(damaged), unsummed, new Tally()))
                    .isInstanceOf(DamagedBackupException.class);
        }
    }

    @Test
    void soItIsInFormat1() throws IOException {
        byte[] sound = line("right");
        Errand.Read read = Errand.Read.newBuilder()
                .setFile("part-000000.jsonl.gz")
                .setSha256(HexFormat.of().formatHex(Digests.of("SHA-256").digest(sound)))
                .build();
        Archive archive = serving(sound, line("wrong"), sound, sound);

        assertThatThrownBy(() -> load(archive, read)).isInstanceOf(DamagedBackupException.class);
        assertThat(loaded).isEmpty();
        load(archive, read);
        assertThat(loaded).hasSize(1);
    }

    private static byte[] line(String row) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
            out.write(("{\"row\":\"" + row + "\",\"value\":\"v\"}\n").getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private void load(byte[]... readings) throws IOException {
        Errand.Read read = Errand.Read.newBuilder()
                .setFile(PartFile.name(LABEL, 0))
                .setLabel(LABEL)
                .setSha256(HexFormat.of().formatHex(Digests.of("SHA-256").digest(file(entries))))
                .build();
        load(serving(readings), read);
    }

    private void load(Archive archive, Errand.Read read) throws IOException {
        try (PartReader reader = PartReader.verified(archive, read, new Tally(), _ -> {})) {
            for (Response.Entry entry; (entry = reader.next()) != null; ) {
                loaded.add(entry);
            }
        }
    }

    private static Archive serving(byte[]... readings) {
        Iterator<byte[]> next = List.of(readings).iterator();
        return (Archive) Proxy.newProxyInstance(
                Archive.class.getClassLoader(),
                new Class<?>[] {Archive.class},
                (_, method, _) -> method.getName().equals("read") ? new ByteArrayInputStream(next.next()) : "archive");
    }

    private static Response.Entry entry(String key) {
        return Response.Entry.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFrom(new byte[1000]))
                .build();
    }

    private static byte[] file(List<Response.Entry> entries) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PartFile file = new PartFile(bytes, LABEL, false);
        for (Response.Entry entry : entries) {
            file.write(entry);
        }
        file.finish(List.of());
        return bytes.toByteArray();
    }
}
