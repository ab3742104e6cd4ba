package io.lhstore.cli.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Cell;
import io.lhstore.cli.text.JsonLinesReader;
import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.client.Entry;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A folder with every key of one snapshot, in gzipped JSON Lines. It knows nothing of buckets, so it fits a cluster
 * of any size. SHA256SUMS is written last: without it, the backup is partial.
 */
public final class Backup {
    private static final int FORMAT = 1;
    private static final String MANIFEST = "manifest.json";
    private static final String SUMS = "SHA256SUMS";
    private static final int PART_BYTES = 32 << 20;
    private static final int PART_KEYS = 200_000;
    private static final int PARTS_AT_ONCE = 4;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final ObjectMapper JSON = new ObjectMapper();

    record Manifest(int format, long timestamp, long keys, int parts) {}

    private final Path folder;
    private final Manifest manifest;

    private Backup(Path folder, Manifest manifest) {
        this.folder = folder;
        this.manifest = manifest;
    }

    public static void write(Snapshot snapshot, Path folder, Progress progress) throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            if (files.findAny().isPresent()) {
                throw new BadInputException(folder + " is not empty: a backup needs a new or empty folder");
            }
        }
        List<String> sums = new ArrayList<>();
        try (Stream<Entry> scan = snapshot.scan();
                Pipeline<String> parts = new Pipeline<>(PARTS_AT_ONCE, sums::add)) {
            Iterator<Entry> entries = scan.iterator();
            for (int part = 0; entries.hasNext(); part++) {
                Path file = folder.resolve(partName(part));
                List<Cell> cells = takePart(entries, progress);
                parts.submit(() -> writePart(file, cells));
            }
            parts.drain();
        }
        Manifest manifest = new Manifest(FORMAT, snapshot.timestamp(), progress.keys(), sums.size());
        Durable.write(folder.resolve(MANIFEST), out -> JSON.writeValue(out, manifest));
        sums.add(sumLine(folder.resolve(MANIFEST)));
        Durable.write(folder.resolve(SUMS), out -> out.write((String.join("\n", sums) + "\n").getBytes(ISO_8859_1)));
        Durable.sync(folder.resolve(".."));
    }

    /** Reads every byte of the backup, and refuses it unless it is whole. */
    public static Backup verified(Path folder) throws IOException {
        if (!Files.isRegularFile(folder.toRealPath().resolve(SUMS))) {
            throw new BadInputException(
                    folder + " has no " + SUMS + ": it is not a backup, or one that never finished");
        }
        Set<String> sums = new HashSet<>(Files.readAllLines(folder.resolve(SUMS), ISO_8859_1));
        JsonNode fields = JSON.readTree(verify(folder.resolve(MANIFEST), sums).toFile());
        if (fields.path("format").asInt() != FORMAT) {
            throw new BadInputException(
                    folder + " has backup format " + fields.path("format") + ", and this version reads " + FORMAT);
        }
        Manifest manifest = JSON.treeToValue(fields, Manifest.class);
        try (Pipeline<Path> checks = new Pipeline<>(PARTS_AT_ONCE, _ -> {})) {
            for (int part = 0; part < manifest.parts(); part++) {
                Path file = folder.resolve(partName(part));
                checks.submit(() -> verify(file, sums));
            }
            checks.drain();
        }
        return new Backup(folder, manifest);
    }

    public long timestamp() {
        return manifest.timestamp();
    }

    public long keys() {
        return manifest.keys();
    }

    public void restore(Store store, Progress progress) {
        try (Loader loader = new Loader(store, progress)) {
            for (int part = 0; part < manifest.parts(); part++) {
                try (InputStream file = Files.newInputStream(folder.resolve(partName(part)));
                        JsonLinesReader reader = new JsonLinesReader(new GZIPInputStream(file, BUFFER_BYTES))) {
                    for (Cell cell; (cell = reader.next()) != null; ) {
                        loader.add(cell, part);
                    }
                }
            }
            loader.finish();
        } catch (IOException | RuntimeException e) {
            throw new UnfinishedException("the cluster holds only part of the backup: finish with restore --resume", e);
        }
    }

    private static List<Cell> takePart(Iterator<Entry> entries, Progress progress) {
        List<Cell> cells = new ArrayList<>();
        for (long bytes = 0; bytes < PART_BYTES && cells.size() < PART_KEYS && entries.hasNext(); ) {
            Entry entry = entries.next();
            Cell cell = new Cell(entry.key(), entry.value());
            cells.add(cell);
            bytes += cell.bytes();
            progress.add(1, cell.bytes());
        }
        return cells;
    }

    private static String writePart(Path file, List<Cell> cells) throws IOException {
        Durable.write(file, out -> {
            try (JsonLinesWriter writer = new JsonLinesWriter(new FastGzip(out))) {
                for (Cell cell : cells) {
                    writer.write(cell.key(), cell.value());
                }
            }
        });
        return sumLine(file);
    }

    private static Path verify(Path file, Set<String> sums) throws IOException {
        if (!Files.exists(file)) {
            throw new BadInputException("the backup is incomplete: " + file + " is missing");
        }
        if (!sums.contains(sumLine(file))) {
            throw new BadInputException("the backup is damaged: " + file + " does not match " + SUMS);
        }
        return file;
    }

    /** As {@code sha256sum} prints it. */
    private static String sumLine(Path file) throws IOException {
        try (DigestInputStream in =
                new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
            in.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(in.getMessageDigest().digest()) + "  " + file.getFileName();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    private static String partName(int part) {
        return "part-%06d.jsonl.gz".formatted(part);
    }

    private static final class FastGzip extends GZIPOutputStream {
        FastGzip(OutputStream out) throws IOException {
            super(out, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
