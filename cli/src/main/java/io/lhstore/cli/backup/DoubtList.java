package io.lhstore.cli.backup;

import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.Table;
import io.lhstore.client.admin.KeyInDoubt;
import io.lhstore.client.admin.Tables;
import io.lhstore.protocol.Range;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Writes all keys that are in doubt as JSON Lines, and counts them. */
final class DoubtList {
    private static final int MOST_RANGES_NAMED = 4;

    private final Map<KeyInDoubt.Cause, Long> counts = new EnumMap<>(KeyInDoubt.Cause.class);
    private final List<Range> ranges = new ArrayList<>();

    private final Map<Long, String> tableNames = new HashMap<>();
    private final Tables tables;

    private DoubtList(Tables tables) {
        this.tables = tables;
    }

    /** It closes the stream. */
    static DoubtList write(Store store, OutputStream out) throws IOException {
        DoubtList list = new DoubtList(store.admin().tables());
        try (JsonLinesWriter writer = new JsonLinesWriter(out);
                Snapshot now = store.snapshot()) {
            store.admin().recovery().doubts().list(now.timestamp(), key -> list.add(key, writer), list.ranges::add);
        }
        return list;
    }

    /** The end of {@code recover}, which is done whether or not the list can be made. An empty one leaves no file. */
    static void save(Store store, Path file) {
        try {
            DoubtList list = write(store, new BufferedOutputStream(Files.newOutputStream(file)));
            if (list.counts.isEmpty() && Files.isRegularFile(file)) {
                Files.delete(file);
            }
            System.out.println(list + (list.counts.isEmpty() ? "" : ". " + file + " lists them"));
        } catch (StoreException | IOException | UncheckedIOException e) {
            System.out.println("the keys in doubt were not listed, so run `lhstore doubts`: " + e);
        }
    }

    private void add(KeyInDoubt key, JsonLinesWriter writer) {
        counts.merge(key.cause(), 1L, Long::sum);
        try {
            writer.writeDoubt(
                    key,
                    Table.DEFAULT.contains(key.key())
                            ? null
                            : tableNames.computeIfAbsent(key.key().tableId(), tables::nameOf));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isEmpty() {
        return counts.isEmpty() && ranges.isEmpty();
    }

    @Override
    public String toString() {
        if (isEmpty()) {
            return "no key is in doubt";
        }
        String causes = counts.entrySet().stream()
                .map(count -> "%,d %s"
                        .formatted(count.getValue(), count.getKey().name().toLowerCase(Locale.ROOT)))
                .collect(Collectors.joining(", "));
        String absent = ranges.size() > MOST_RANGES_NAMED
                ? ", and all absent keys of %,d hash ranges".formatted(ranges.size())
                : ranges.stream()
                        .map(range -> ", and all absent keys of the hash range " + RecoveryReports.text(range))
                        .collect(Collectors.joining());
        return "keys in doubt: %s%s. Reads refuse them until they are written, or settled with `lhstore doubts`"
                .formatted(causes.isEmpty() ? "none with a value" : causes, absent);
    }
}
