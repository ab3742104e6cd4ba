package io.lhstore.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.KeyGap;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a finished backup says of itself. SHA256SUMS is written last: without it, the backup is partial.
 *
 * @param sums the SHA-256 of each file by its name, the manifest aside
 */
record Contents(
        long timestamp, long keys, List<KeyGap> gaps, List<Observer> observers, SortedMap<String, String> sums) {
    /** @param columnPrefix in hexadecimal; null if only triggers notify it */
    record Observer(String name, @Nullable String columnPrefix) {}

    static final String SUMS = "SHA256SUMS";

    /** The caller of a stream closes it, since it may yet have to be read to its end or completed. */
    static final ObjectMapper JSON = new ObjectMapper()
            .disable(JsonParser.Feature.AUTO_CLOSE_SOURCE)
            .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);

    private static final int FORMAT = 2;
    private static final String MANIFEST = "manifest.json";
    private static final HexFormat HEX = HexFormat.of();

    /** Checks all but the contents of the other files. */
    static Contents read(Archive archive) throws IOException {
        Set<String> files = archive.list();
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
                throw damaged(archive, SUMS);
            } else if (!files.contains(fields[1]) || fields[1].contains("/")) {
                throw new IllegalArgumentException(
                        "the backup is incomplete: " + archive + "/" + fields[1] + " is missing");
            }
            sums.put(fields[1], fields[0]);
        }
        String expected = sums.remove(MANIFEST);
        byte[] text = expected == null ? new byte[0] : archive.readAll(MANIFEST);
        if (!sha256(text).equals(expected)) {
            throw damaged(archive, MANIFEST);
        }
        JsonNode manifest = JSON.readTree(text);
        if (manifest.path("format").asInt() < 1 || manifest.path("format").asInt() > FORMAT) {
            throw new IllegalArgumentException(archive + " has backup format " + manifest.path("format")
                    + ", and this version reads up to " + FORMAT);
        }
        List<KeyGap> gaps = new ArrayList<>();
        manifest.path("leftOut")
                .forEach(gap -> gaps.add(KeyGap.newBuilder()
                        .setFirst(
                                HexFormat.fromHexDigitsToLong(gap.path("first").asText()))
                        .setLast(HexFormat.fromHexDigitsToLong(gap.path("last").asText()))
                        .setKey(ByteString.fromHex(gap.path("key").asText()))
                        .build()));
        List<Observer> observers = new ArrayList<>();
        for (JsonNode observer : manifest.path("observers")) {
            observers.add(JSON.treeToValue(observer, Observer.class));
        }
        Contents contents = new Contents(
                manifest.path("timestamp").asLong(), manifest.path("keys").asLong(), gaps, observers, sums);
        if (contents.parts().size() != manifest.path("parts").asInt()) {
            throw damaged(archive, SUMS);
        }
        return contents;
    }

    /** The files that hold keys, in order. */
    List<String> parts() {
        return sums.keySet().stream()
                .filter(name -> name.matches(PartFile.ANY_NAME))
                .toList();
    }

    void write(Archive archive) throws IOException {
        ObjectNode manifest = JSON.createObjectNode()
                .put("format", FORMAT)
                .put("timestamp", timestamp)
                .put("keys", keys)
                .put("parts", parts().size());
        manifest.putPOJO("observers", observers);
        ArrayNode leftOut = manifest.putArray("leftOut");
        gaps.forEach(gap -> leftOut.addObject()
                .put("first", HEX.toHexDigits(gap.getFirst()))
                .put("last", HEX.toHexDigits(gap.getLast()))
                .put("key", HEX.formatHex(gap.getKey().toByteArray())));
        byte[] text = JSON.writeValueAsBytes(manifest);
        archive.write(MANIFEST, out -> out.write(text));
        archive.write(SUMS, out -> out.write((lines() + sha256(text) + "  " + MANIFEST + "\n").getBytes(ISO_8859_1)));
        archive.finish();
    }

    /** Tells this backup from any other, for people too. */
    String identity() {
        return "%d keys as of timestamp %d, checksum %.16s"
                .formatted(keys, timestamp, sha256(lines().getBytes(ISO_8859_1)));
    }

    /** As {@code sha256sum} prints them. */
    private String lines() {
        StringBuilder lines = new StringBuilder();
        sums.forEach((name, sum) -> lines.append(sum).append("  ").append(name).append('\n'));
        return lines.toString();
    }

    static IllegalArgumentException damaged(Archive archive, String name) {
        return new IllegalArgumentException("the backup is damaged: " + archive + "/" + name + " does not match "
                + (name.equals(SUMS) ? "the manifest" : SUMS));
    }

    static String sha256(byte[] bytes) {
        return HEX.formatHex(newDigest().digest(bytes));
    }

    static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
