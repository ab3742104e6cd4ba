package io.lhstore.client.engine.coordinator;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.VersionKeys;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Entry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.NullMarked;

/**
 * Has one step of a rewind bring back no {@linkplain VersionKeys version} of a key that was deleted after the rewind began.
 * That deletion could write only the versions that it saw.
 */
@NullMarked
final class DeletedVersions {
    private static final CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);

    private final Engine engine;
    private final Writes writes;
    private final long began;
    private final long start;
    private final List<ByteString> unchangedMarks = new ArrayList<>();

    DeletedVersions(Engine engine, Writes writes, long began, long start) {
        this.engine = engine;
        this.writes = writes;
        this.began = began;
        this.start = start;
    }

    /** The page without those. */
    CompletableFuture<List<Entry>> amend(List<Entry> page) {
        Map<ByteString, CompletableFuture<Boolean>> deleted = new LinkedHashMap<>();
        for (Entry entry : page) {
            if (comesBack(entry)) {
                deleted.computeIfAbsent(
                        VersionKeys.headOf(entry.getKey()),
                        head -> isDeleted(head).exceptionally(DeletedVersions::unknown));
            }
        }
        return CompletableFuture.allOf(deleted.values().toArray(CompletableFuture[]::new))
                .thenApply(all -> {
                    if (!unchangedMarks.isEmpty()) {
                        // A deletion that comes before the step commits makes it fail.
                        writes.dependOnReads().got(unchangedMarks);
                    }
                    return page.stream()
                            .filter(entry -> !comesBack(entry)
                                    || !deleted.getOrDefault(VersionKeys.headOf(entry.getKey()), NO)
                                            .join())
                            .toList();
                });
    }

    private static boolean comesBack(Entry entry) {
        return !entry.getDeleted() && VersionKeys.isVersion(entry.getKey());
    }

    private CompletableFuture<Boolean> isDeleted(ByteString head) {
        ByteString mark = VersionKeys.deletionMark(head);
        return hasChanged(mark, true).thenCompose(isMarked -> {
            if (isMarked) {
                return hasChanged(head, false);
            }
            unchangedMarks.add(mark);
            return NO;
        });
    }

    private CompletableFuture<Boolean> hasChanged(ByteString key, boolean byDeletion) {
        Request.Scan.Builder since = Request.Scan.newBuilder()
                .setPrefix(key)
                .setSince(Math.min(began, start))
                .setKeysOnly(true)
                .setLimit(1);
        return engine.call(Calls.request(key, start).setChanges(since), engine.deadline())
                .thenApply(page -> {
                    if (page.getCode() != Response.Code.OK) {
                        throw Engine.failure(page);
                    }
                    return page.getEntriesList().stream()
                            .anyMatch(entry -> entry.getKey().equals(key) && (entry.getDeleted() || !byDeletion));
                });
    }

    /** A mark that is in doubt or lost must not hold the rewind up. */
    private static boolean unknown(Throwable failure) {
        Throwable cause = Engine.cause(failure);
        if (cause instanceof RefusedException || cause instanceof SnapshotTooOldException) {
            return false;
        }
        throw new CompletionException(cause);
    }
}
