package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.RowSpan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/**
 * Tells an index's terms from the keys that are only named like one, such as a page at {@code https://a/#index/page/2}.
 * An index has a number of rows in the store, in a column that no name of a row can stand for.
 */
public final class Lookalikes {
    private static final int MOST_KNOWN = 1024;

    /** The numbers of rows that were found, so that an index's writer asks once. */
    private final Set<ByteString> known = new HashSet<>();

    Lookalikes() {}

    /**
     * Those of the keys that are lookalikes. One for which the store refuses to say so is left to its name.
     *
     * @param terms each {@linkplain RecipeKeys#isTerm named like one}
     */
    public CompletableFuture<Set<ByteString>> among(
            List<ByteString> terms, Function<List<ByteString>, CompletableFuture<List<Optional<ByteString>>>> get) {
        Map<List<ByteString>, List<ByteString>> byCounts = new LinkedHashMap<>();
        Map<ByteString, List<ByteString>> countsByRow = new LinkedHashMap<>();
        for (ByteString term : terms) {
            List<ByteString> counts =
                    countsByRow.computeIfAbsent(RowSpan.rowOf(term), row -> RecipeKeys.countsOf(term));
            if (counts.stream().noneMatch(known::contains)) {
                byCounts.computeIfAbsent(counts, same -> new ArrayList<>()).add(term);
            }
        }
        Set<ByteString> lookalikes = new HashSet<>();
        List<CompletableFuture<?>> answers = new ArrayList<>();
        byCounts.forEach((counts, keys) -> answers.add(get.apply(counts).handle((values, failure) -> {
            if (failure != null && !(Engine.cause(failure) instanceof RefusedException)) {
                throw new CompletionException(Engine.cause(failure));
            }
            return failure == null && !remember(counts, values) && lookalikes.addAll(keys);
        })));
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(all -> lookalikes);
    }

    /** Says whether any is there. */
    private boolean remember(List<ByteString> counts, List<Optional<ByteString>> values) {
        if (known.size() >= MOST_KNOWN) {
            known.clear();
        }
        for (int i = 0; i < counts.size(); i++) {
            if (values.get(i).isPresent()) {
                known.add(counts.get(i));
                return true;
            }
        }
        return false;
    }

    /** Adds a {@linkplain Notices#voucher voucher} for each lookalike that is written. */
    CompletableFuture<Void> vouch(
            Writes writes, long start, Function<List<ByteString>, CompletableFuture<List<Optional<ByteString>>>> get) {
        List<ByteString> terms =
                writes.view().keySet().stream().filter(RecipeKeys::isTerm).toList();
        return among(terms, get)
                .thenAccept(lookalikes -> terms.stream()
                        .filter(lookalikes::contains)
                        // An index's writer stores the number again if it is gone.
                        .filter(key -> RecipeKeys.countsOf(key).stream()
                                .noneMatch(count -> writes.view()
                                        .getOrDefault(count, Optional.empty())
                                        .isPresent()))
                        .forEach(key -> writes.delete(Notices.voucher(key, start))));
    }
}
