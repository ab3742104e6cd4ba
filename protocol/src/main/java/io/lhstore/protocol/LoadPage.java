package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;

/**
 * Goes through a page of a restore, or of an import in an old log: each key and then its value, both after their length as a varint. The page stays
 * one string of bytes from the loader to every replica's log, and what is read from it shares its memory.
 */
public final class LoadPage {
    private final CodedInputStream in;
    private ByteString key = ByteString.EMPTY;
    private ByteString value = ByteString.EMPTY;

    public LoadPage(ByteString page) {
        in = page.newCodedInput();
        in.enableAliasing(true);
    }

    /**
     * Divides entries in key order by the buckets of that image, so that no bucket has to send the rest back. Those with a
     * notice stay together, since every try must cut them alike.
     */
    public static List<List<Response.Entry>> byBucket(List<Response.Entry> entries, int image) {
        if (entries.stream().anyMatch(entry -> entry.getValue().isEmpty())) {
            return List.of(entries);
        }
        List<List<Response.Entry>> pages = new ArrayList<>();
        for (int from = 0, to = 0; from < entries.size(); from = to) {
            int bucket = Lh.address(Keys.hash(entries.get(from).getKey()), image);
            while (to < entries.size() && Lh.address(Keys.hash(entries.get(to).getKey()), image) == bucket) {
                to++;
            }
            pages.add(entries.subList(from, to));
        }
        return pages;
    }

    /** Packs the entries, which are in key order and at least one. */
    public static Request.Builder request(List<Response.Entry> entries, long round) {
        return request(entries, 0, round);
    }

    /** For the entries from that index on. Every try must cut the same pages, or a notice may be loaded twice. */
    public static Request.Builder request(List<Response.Entry> whole, int from, long round) {
        long noticesId = 0;
        for (Response.Entry entry : whole) {
            if (entry.getValue().isEmpty()) {
                noticesId = 31 * noticesId + Keys.hashOfRow(entry.getKey().toByteArray());
            }
        }
        List<Response.Entry> entries = whole.subList(from, whole.size());
        List<ByteString> parts = new ArrayList<>(2 * entries.size());
        for (Response.Entry entry : entries) {
            parts.add(entry.getKey());
            parts.add(entry.getValue());
        }
        Request.Load.Builder load = Request.Load.newBuilder()
                .setRound(round)
                .setNoticesId(noticesId)
                .setPage(pack(parts));
        if (entries.stream().anyMatch(entry -> entry.getCommit() != 0)) {
            entries.forEach(entry -> load.addCommits(entry.getCommit()));
        }
        return Request.newBuilder().setKey(entries.get(0).getKey()).setLoad(load);
    }

    private static ByteString pack(List<ByteString> parts) {
        int size = 0;
        for (ByteString part : parts) {
            size += CodedOutputStream.computeBytesSizeNoTag(part);
        }
        byte[] page = new byte[size];
        CodedOutputStream out = CodedOutputStream.newInstance(page);
        try {
            for (ByteString part : parts) {
                out.writeBytesNoTag(part);
            }
        } catch (IOException e) {
            throw new AssertionError("the array has the page's size", e);
        }
        return UnsafeByteOperations.unsafeWrap(page);
    }

    /** The index at which to go on after a bucket's answer to the entries from {@code from} on. */
    public static int resumeAt(List<Response.Entry> whole, int from, Response answer) {
        int next = answer.getResume().isEmpty() ? whole.size() : from + 1;
        while (next < whole.size() && !whole.get(next).getKey().equals(answer.getResume())) {
            next++;
        }
        return next;
    }

    /**
     * Divides the page by the commit that each entry is to get, given its key and its old commit. One that the list lacks
     * is 0.
     *
     * @param leftOut hears the index of each entry that gets 0, and so is in no part
     */
    public static Map<Long, ByteString> divide(
            ByteString page, List<Long> commits, ToLongBiFunction<ByteString, Long> newCommit, IntConsumer leftOut) {
        Map<Long, List<ByteString>> pieces = new TreeMap<>();
        LoadPage entry = new LoadPage(page);
        Iterator<Long> old = commits.iterator();
        for (int from = 0, index = 0; entry.next(); from = entry.in.getTotalBytesRead(), index++) {
            long commit = newCommit.applyAsLong(entry.key, old.hasNext() ? old.next() : 0);
            if (commit == 0) {
                leftOut.accept(index);
            } else {
                pieces.computeIfAbsent(commit, first -> new ArrayList<>())
                        .add(page.substring(from, entry.in.getTotalBytesRead()));
            }
        }
        Map<Long, ByteString> parts = new TreeMap<>();
        pieces.forEach((commit, entries) -> parts.put(commit, ByteString.copyFrom(entries)));
        return parts;
    }

    /**
     * Moves to the next entry, and returns false if there is none.
     *
     * @throws UncheckedIOException if the page is garbled
     */
    public boolean next() {
        try {
            if (in.isAtEnd()) {
                key = ByteString.EMPTY;
                return false;
            }
            key = in.readBytes();
            value = in.readBytes();
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Moves to the first key that fails the test, or to the end, and returns how many bytes lie before that. */
    public int skipWhile(Predicate<ByteString> test) {
        int offset = in.getTotalBytesRead();
        while (next() && test.test(key)) {
            offset = in.getTotalBytesRead();
        }
        return offset;
    }

    /** Empty at the end. */
    public ByteString key() {
        return key;
    }

    /** A copy of it, which does not keep the page in memory. */
    public ByteString ownKey() {
        return UnsafeByteOperations.unsafeWrap(key.toByteArray());
    }

    /** Empty for a restore's pending notification, and for an import's deletion. */
    public ByteString value() {
        return value;
    }
}
