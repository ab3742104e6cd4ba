package io.lhstore.backup.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.TableEntry;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a finished backup says of itself. SHA256SUMS is written last: without it, the backup is unfinished.
 *
 * @param cluster 0 if the backup does not say, as in format 1
 * @param backup its random id; 0 before format 3
 * @param generation as in {@link Plan}
 * @param parent null for a full backup
 * @param millis the Unix time of its snapshot; 0 before feature level 6
 * @param keys in its own files, deletions among them
 * @param gaps what it left out; it is whole only if there is none
 * @param revoked the serial numbers of the certificates that the cluster refused when the backup ended
 * @param rules the cluster's expiry rules when the backup ended; none before release 0.7.0
 * @param tables those of its snapshot; null if its writer knew no tables, and so has left out the keys of any
 * @param zstd whether its cluster used zstd
 * @param notices how many notifications were pending; 0 before release 0.7.0
 * @param noticesFrom as in {@link Plan}
 * @param parts in the order of their names; from format 2 on, their ranges follow one another and cover all positions
 */
public record Contents(
        int format,
        long cluster,
        long backup,
        long generation,
        @Nullable Parent parent,
        long timestamp,
        long millis,
        long keys,
        List<KeyGap> gaps,
        List<Observer> observers,
        List<String> revoked,
        List<ExpiryRule> rules,
        @Nullable List<SavedTable> tables,
        boolean zstd,
        long notices,
        long noticesFrom,
        List<Part> parts) {
    /** Its column prefix is in hexadecimal, and null if only triggers notify it. */
    public record Observer(
            String name,
            @Nullable String columnPrefix,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withRecipes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            SavedTable table) {
        public static Observer of(ObserverDefinition defined) {
            String prefix = HexFormat.of().formatHex(defined.getColumnPrefix().toByteArray());
            return new Observer(
                    defined.getName(),
                    defined.hasColumnPrefix() ? prefix : null,
                    defined.getWithRecipes(),
                    SavedTable.of(defined.getTable()));
        }

        public ObserverDefinition definition() {
            ObserverDefinition.Builder defined =
                    ObserverDefinition.newBuilder().setName(name).setWithRecipes(withRecipes);
            if (table != null) {
                defined.setTable(table.ref());
            }
            return (columnPrefix == null ? defined : defined.setColumnPrefix(ByteString.fromHex(columnPrefix))).build();
        }
    }

    /** Its keys are as its writer counted them, and -1 before format 3. */
    public record Part(String file, String sha256, long keys) {
        public Range range() {
            return PartFile.range(file);
        }
    }

    public static final String SUMS = "SHA256SUMS";

    /** The caller of a stream closes it, since it may yet have to be read to its end or completed. */
    public static final ObjectMapper JSON = new ObjectMapper()
            .disable(JsonParser.Feature.AUTO_CLOSE_SOURCE)
            .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);

    private static final int FORMAT = 3;

    /** A link that was merged from others. It has no notifications, so no chain ends with it. */
    private static final int MERGED_FORMAT = 4;

    /** A manifest with tables, zstd or loans adds this to its format, so that releases without them refuse it. */
    private static final int BEYOND_0_6 = 2;

    private static final String MANIFEST = "manifest.json";
    private static final String LATER_MANIFEST = "manifest\\.\\p{XDigit}{16}\\.json";
    private static final HexFormat HEX = HexFormat.of();

    public static Contents of(Plan plan, long millis, List<KeyGap> gaps, List<Part> parts) {
        return of(plan, millis, gaps, List.of(), List.of(), List.of(), 0, parts);
    }

    public static Contents of(
            Plan plan,
            long millis,
            List<KeyGap> gaps,
            List<String> revoked,
            List<ExpiryRule> rules,
            List<SavedTable> tables,
            long notices,
            List<Part> parts) {
        return new Contents(
                FORMAT,
                plan.cluster(),
                plan.job(),
                plan.generation(),
                plan.parent(),
                plan.timestamp(),
                millis,
                parts.stream().mapToLong(Part::keys).sum(),
                gaps,
                plan.observers(),
                revoked,
                rules,
                tables,
                plan.zstd(),
                notices,
                plan.noticesFrom(),
                parts.stream().sorted(Comparator.comparing(Part::file)).toList());
    }

    /** Of the link that stands for all of those. */
    public static Contents merged(Chain links, long backup, List<Part> parts) {
        Contents newest = links.newest();
        return new Contents(
                MERGED_FORMAT,
                newest.cluster,
                backup,
                newest.generation,
                links.links().getLast().contents().parent,
                newest.timestamp,
                newest.millis,
                parts.stream().mapToLong(Part::keys).sum(),
                List.of(),
                List.of(),
                newest.revoked,
                List.of(),
                newest.tables,
                newest.zstd,
                0,
                0,
                parts);
    }

    public Instant time() {
        return Instant.ofEpochMilli(Timestamps.timeOf(timestamp, millis));
    }

    public List<TableEntry> tableEntries() {
        return tables == null
                ? List.of()
                : tables.stream().map(SavedTable::entry).toList();
    }

    boolean isMerged() {
        return format == MERGED_FORMAT;
    }

    /** The timestamp of the backup that it follows, or 0. */
    public long since() {
        return parent == null ? 0 : parent.timestamp();
    }

    /** Checks all but the contents of the parts, which {@link io.lhstore.backup.BackupCheck} does. */
    public static Contents read(Archive archive) throws IOException {
        Set<String> files = archive.list();
        SortedMap<String, String> sums = readSums(archive, files);
        String manifest = sums.keySet().stream()
                .filter(name -> name.matches(LATER_MANIFEST))
                .findFirst()
                .orElse(MANIFEST);
        String expected = sums.remove(manifest);
        byte[] text = expected == null ? new byte[0] : archive.readAll(manifest);
        if (!sha256(text).equals(expected)) {
            throw new DamagedBackupException(archive, manifest, "does not match " + SUMS);
        }
        List<Part> listed = sums.entrySet().stream()
                .filter(sum -> sum.getKey().matches(PartFile.ANY_NAME))
                .map(sum -> new Part(sum.getKey(), sum.getValue(), -1))
                .toList();
        Contents contents = parse(archive, text, listed, files);
        if (!lines(contents.parts).equals(lines(listed))) {
            throw new DamagedBackupException(archive, SUMS, "does not match the manifest");
        }
        contents.requireOneSnapshot(archive);
        return contents;
    }

    private static SortedMap<String, String> readSums(Archive archive, Set<String> files) throws IOException {
        if (!files.contains(SUMS)) {
            throw new IllegalArgumentException(
                    archive + " has no " + SUMS + ": it is not a backup, or one that never finished");
        }
        SortedMap<String, String> sums = new TreeMap<>();
        for (String line : new String(archive.readAll(SUMS), ISO_8859_1)
                .lines()
                .filter(line -> !line.isBlank())
                .toList()) {
            String[] fields = line.split(" [ *]", 2);
            if (fields.length < 2 || !fields[0].matches("\\p{XDigit}{64}")) {
                throw new DamagedBackupException(archive, SUMS, "does not match the manifest");
            } else if (!files.contains(fields[1]) || fields[1].contains("/")) {
                throw new DamagedBackupException(archive, fields[1], "is missing");
            }
            sums.put(fields[1], fields[0].toLowerCase(Locale.ROOT));
        }
        return sums;
    }

    /** Before format 3, only SHA256SUMS lists the parts, and only the plan names the cluster. */
    private static Contents parse(Archive archive, byte[] text, List<Part> listed, Set<String> files)
            throws IOException {
        try {
            JsonNode manifest = JSON.readTree(text);
            int written = manifest.path("format").asInt();
            int format = written > MERGED_FORMAT ? written - BEYOND_0_6 : written;
            if (format < 1 || format > MERGED_FORMAT) {
                throw new IllegalArgumentException(archive + " has backup format " + manifest.path("format")
                        + ", and this version reads up to " + (MERGED_FORMAT + BEYOND_0_6));
            }
            List<KeyGap> gaps = new ArrayList<>();
            manifest.path("leftOut")
                    .forEach(gap -> gaps.add(KeyGap.newBuilder()
                            .setFirst(hex(gap, "first"))
                            .setLast(hex(gap, "last"))
                            .setKey(ByteString.fromHex(gap.path("key").asText()))
                            .build()));
            List<Part> parts = format < 3 ? listed : list(manifest.path("files"), Part.class);
            if (parts.size() != manifest.path("parts").asInt()) {
                throw new DamagedBackupException(archive, SUMS, "does not match the manifest");
            }
            return new Contents(
                    format,
                    format == 2 && files.contains(Plan.FILE)
                            ? Plan.read(archive).cluster()
                            : hex(manifest, "cluster"),
                    hex(manifest, "backup"),
                    hex(manifest, "generation"),
                    manifest.hasNonNull("parent") ? parent(archive, manifest.get("parent")) : null,
                    manifest.path("timestamp").asLong(),
                    manifest.path("millis").asLong(),
                    manifest.path("keys").asLong(),
                    gaps,
                    list(manifest.path("observers"), Observer.class),
                    list(manifest.path("revoked"), String.class),
                    list(manifest.path("expiryRules"), ExpiryRule.class),
                    manifest.has("tables") ? list(manifest.path("tables"), SavedTable.class) : null,
                    manifest.path("zstd").asBoolean(),
                    manifest.path("notices").asLong(),
                    manifest.path("noticesFrom").asLong(),
                    parts);
        } catch (JsonProcessingException e) {
            throw new DamagedBackupException(archive, MANIFEST, "is not a manifest");
        }
    }

    private static Parent parent(Archive archive, JsonNode parent) throws JsonProcessingException {
        if (!Stream.of("place", "backup", "timestamp", "checksum").allMatch(parent::hasNonNull)) {
            throw new DamagedBackupException(archive, MANIFEST, "does not say which backup it follows");
        }
        return JSON.treeToValue(parent, Parent.class);
    }

    private static long hex(JsonNode node, String field) {
        return HexFormat.fromHexDigitsToLong(node.path(field).asText());
    }

    private static <T> List<T> list(JsonNode array, Class<T> type) throws JsonProcessingException {
        List<T> items = new ArrayList<>();
        for (JsonNode item : array) {
            items.add(JSON.treeToValue(item, type));
        }
        return items;
    }

    private void requireOneSnapshot(Archive archive) {
        if (format == 1) {
            return;
        }
        long next = 0;
        for (Part part : parts) {
            if (!part.file.startsWith(PartFile.stem(new Range(next, part.range().last()), timestamp) + ".")) {
                throw new DamagedBackupException(archive, part.file, "is of another backup, or follows a hole");
            }
            next = part.range().last() + 1;
        }
        if (parts.isEmpty() || next != 0) {
            throw new DamagedBackupException(archive, MANIFEST, "lacks the last hash range");
        }
    }

    /** The order to read that part, with all that the reader is to compare it with. */
    public Errand.Read.Builder reading(Part part) {
        Errand.Read.Builder read = Errand.Read.newBuilder().setFile(part.file).setSha256(part.sha256);
        return format < 3 ? read : read.setLabel(PartFile.label(cluster, backup, since(), timestamp, part.range()));
    }

    /** Those that may have keys for the ranges, in their order. */
    public List<Part> partsIn(List<Range> ranges) {
        if (format == 1) {
            return parts;
        }
        BitSet overlapping = new BitSet();
        ranges.forEach(range -> overlapping.set(indexAt(range.first()), indexAt(range.last()) + 1));
        return overlapping.stream().mapToObj(parts::get).toList();
    }

    /** A file's name starts with its first position and a dash, which sorts before a dot. */
    private int indexAt(long position) {
        Part probe = new Part(HEX.toHexDigits(position) + ".", "", 0);
        return -Collections.binarySearch(parts, probe, Comparator.comparing(Part::file)) - 2;
    }

    /**
     * Finishes the backup. Two directors may get here, each with files of its own, and the first SHA256SUMS stands. No
     * file is replaced, so a finished backup never changes. An earlier manifest with other files is not adopted, since
     * one of those may have been damaged since.
     *
     * @return the contents that stand
     */
    public Contents seal(Archive archive) throws IOException {
        byte[] text = manifest();
        String name = MANIFEST;
        if (!archive.claim(name, text)) {
            byte[] earlier = archive.readAll(name);
            if (!Arrays.equals(earlier, text)) {
                requireOwn(archive, earlier);
                name = "manifest.%016x.json"
                        .formatted(ThreadLocalRandom.current().nextLong());
                archive.write(name, out -> out.write(text));
            }
        }
        boolean first = archive.claim(SUMS, (lines(parts) + sha256(text) + "  " + name + "\n").getBytes(ISO_8859_1));
        archive.finish();
        Contents standing = first ? this : read(archive);
        standing.requireOf(backup, archive);
        return standing;
    }

    private void requireOwn(Archive archive, byte[] manifest) throws IOException {
        try {
            parse(archive, manifest, List.of(), Set.of()).requireOf(backup, archive);
        } catch (DamagedBackupException e) {
            // The plan says whose place it is.
        }
    }

    private void requireOf(long id, Archive archive) {
        if (backup != id) {
            throw new IllegalArgumentException(archive + " is not empty: it has another backup's manifest");
        }
    }

    private byte[] manifest() throws JsonProcessingException {
        ObjectNode manifest = JSON.createObjectNode()
                .put("format", tableEntries().isEmpty() && !zstd && noticesFrom == 0 ? format : format + BEYOND_0_6)
                .put("cluster", HEX.toHexDigits(cluster))
                .put("backup", HEX.toHexDigits(backup))
                .put("generation", HEX.toHexDigits(generation))
                .put("timestamp", timestamp)
                .put("keys", keys)
                .put("parts", parts.size());
        if (millis != 0) {
            manifest.put("millis", millis);
        }
        if (parent != null) {
            manifest.putPOJO("parent", parent);
        }
        manifest.putPOJO("observers", observers);
        if (!revoked.isEmpty()) {
            manifest.putPOJO("revoked", revoked);
        }
        if (!rules.isEmpty()) {
            manifest.putPOJO("expiryRules", rules);
        }
        if (zstd) {
            manifest.put("zstd", true);
        }
        if (notices != 0) {
            manifest.put("notices", notices);
        }
        if (noticesFrom != 0) {
            manifest.put("noticesFrom", noticesFrom);
        }
        if (tables != null) {
            manifest.putPOJO("tables", tables);
        }
        ArrayNode leftOut = manifest.putArray("leftOut");
        gaps.forEach(gap -> leftOut.addObject()
                .put("first", HEX.toHexDigits(gap.getFirst()))
                .put("last", HEX.toHexDigits(gap.getLast()))
                .put("key", HEX.formatHex(gap.getKey().toByteArray())));
        manifest.putPOJO("files", parts);
        return JSON.writeValueAsBytes(manifest);
    }

    /** Makes this backup the outcome of an errand. */
    public void report(Tally tally) {
        tally.update(
                state -> state.setTimestamp(timestamp).setKeys(keys).clearGaps().addAllGaps(gaps));
    }

    /** Tells this backup from any other, for people too. */
    public String identity() {
        return "%d keys as of timestamp %d, checksum %.16s".formatted(keys, timestamp, checksum());
    }

    /** The SHA-256 of its parts' lines in SHA256SUMS. */
    String checksum() {
        return sha256(lines(parts).getBytes(ISO_8859_1));
    }

    /** As {@code sha256sum} prints them. */
    private static String lines(List<Part> parts) {
        return parts.stream().map(part -> part.sha256 + "  " + part.file + "\n").collect(Collectors.joining());
    }

    static String sha256(byte[] bytes) {
        return HEX.formatHex(Digests.of("SHA-256").digest(bytes));
    }
}
