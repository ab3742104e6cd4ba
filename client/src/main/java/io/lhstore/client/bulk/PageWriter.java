package io.lhstore.client.bulk;

import com.google.protobuf.ByteString;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Writes keys in pages, each of which one bucket commits by itself, with no locks. If an answer is lost with its leader,
 * a key may be written twice. Once a key has been written, no late copy of its page takes effect.
 */
public final class PageWriter {
    private static final int PAGES_AT_ONCE = 1024;

    /** A page ends once it has this much, and takes no larger value. */
    private static final int PAGE_BYTES = Limits.PUT_PAGE_BYTES / 4;

    private static final int TRIES = 3;

    private final Driver driver;
    private final AtomicBoolean metTransactions = new AtomicBoolean();

    public PageWriter(Driver driver) {
        this.driver = driver;
    }

    /**
     * Of two writes of a key, the later counts. Returns those that are left to a transaction: large values, keys that
     * others are using, and all if the cluster has yet to be upgraded.
     */
    public int[] write(WriteRun run) {
        IntStream.Builder large = IntStream.builder();
        IntStream.Builder small = IntStream.builder();
        run.lastOfEachKey().forEach(write -> (run.bytesOf(write) > PAGE_BYTES ? large : small).add(write));
        int[] left = small.build().toArray();
        for (int tries = 0; tries < TRIES && left.length > 0; tries++) {
            int image = driver.awaitInTime(PageWriter::imageIfUpgraded);
            if (image == 0) {
                break;
            }
            List<int[]> pages = cut(run, left, image);
            IntStream.Builder unwritten = IntStream.builder();
            for (int from = 0; from < pages.size(); from += PAGES_AT_ONCE) {
                send(run, pages.subList(from, Math.min(pages.size(), from + PAGES_AT_ONCE)), unwritten);
            }
            left = unwritten.build().toArray();
        }
        return IntStream.concat(Arrays.stream(left), large.build()).toArray();
    }

    /** Whether a node has said since the last call that transactions are running there. They queue behind its pages. */
    public boolean hasMetTransactions() {
        return metTransactions.getAndSet(false);
    }

    /** Any answer brings the engine up to date. */
    private static CompletableFuture<Integer> imageIfUpgraded(Engine engine) {
        return engine.timestamp()
                .thenApply(answered -> engine.featureLevel() < Operation.PUT_PAGE.featureLevel() ? 0 : engine.image());
    }

    private static List<int[]> cut(WriteRun run, int[] sorted, int image) {
        IntUnaryOperator bucketAt = i -> Lh.address(Long.reverse(run.position(sorted[i])), image);
        List<int[]> pages = new ArrayList<>();
        for (int from = 0, to = 0; from < sorted.length; from = to) {
            int bucket = bucketAt.applyAsInt(from);
            for (int bytes = 0; to < sorted.length && bytes < PAGE_BYTES && bucketAt.applyAsInt(to) == bucket; ) {
                bytes += run.bytesOf(sorted[to++]);
            }
            pages.add(Arrays.copyOfRange(sorted, from, to));
        }
        return pages;
    }

    private void send(WriteRun run, List<int[]> pages, IntConsumer unwritten) {
        List<CompletableFuture<Response>> answers =
                pages.stream().map(page -> send(run, page)).toList();
        for (int i = 0; i < pages.size(); i++) {
            int[] page = pages.get(i);
            Response answer = Driver.join(answers.get(i));
            metTransactions.compareAndSet(false, answer.getContended());
            if (answer.getCode() == Response.Code.OK) {
                answer.getLeftOutList().forEach(index -> unwritten.accept(page[index]));
            } else {
                Arrays.stream(page).forEach(unwritten);
            }
        }
    }

    private CompletableFuture<Response> send(WriteRun run, int[] page) {
        List<ByteString> parts = new ArrayList<>(2 * page.length);
        for (int write : page) {
            parts.add(run.encodedKey(write));
            parts.add(run.storedValue(write));
        }
        Request.Builder request = LoadPage.put(parts);
        return driver.submit(engine -> {
            long deadline = engine.deadline();
            return engine.timestamp().thenCompose(start -> engine.call(request.setTimestamp(start), deadline));
        });
    }
}
