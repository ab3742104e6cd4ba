package io.lhstore.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;

/** A reserved key that names the backup being restored, from before the first key is loaded until after the last. */
public final class RestoreMark {
    private static final Key KEY = Key.of(HexFormat.of().parseHex("ff6c687072696dff0000000000000000"));

    private RestoreMark() {}

    /** Refuses unless the cluster is empty, or is to be resumed and holds part of this very backup. */
    public static void set(Store store, String backup, boolean resume) {
        store.transact(tx -> {
            Optional<String> unfinished = tx.get(KEY).map(value -> new String(value, UTF_8));
            if (unfinished.isEmpty()) {
                try (Stream<Entry> entries = tx.scan()) {
                    if (entries.findAny().isPresent()) {
                        throw refusal("is not empty" + (resume ? ", and has no interrupted restore to resume" : ""));
                    }
                }
                tx.put(KEY, backup.getBytes(UTF_8));
            } else if (!unfinished.get().equals(backup)) {
                throw refusal("is not empty: it holds part of another backup (" + unfinished.get() + ")");
            } else if (!resume) {
                throw refusal("is not empty: it holds part of this backup, which --resume finishes");
            }
            return null;
        });
    }

    public static void clear(Store store) {
        store.transact(tx -> {
            tx.delete(KEY);
            return null;
        });
    }

    private static BadInputException refusal(String state) {
        return new BadInputException("nothing was restored, since the cluster " + state);
    }
}
