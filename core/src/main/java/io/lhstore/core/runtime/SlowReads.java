package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Workers;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Counters;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Lets a read outlast its call. A node sends each call back after a second, which shows its sender that it lives. The next
 * copy takes the read over, with its place in the queue and all that it has done. A read for which none comes is dropped.
 */
@NullMarked
public final class SlowReads {
    /** The time for the next copy to come. */
    private static final long GRACE_MICROS = 1_000_000;

    /** Copies have other ids if they were forwarded. But at one timestamp, one question has one answer. */
    private record Question(Object scope, ByteString client, ByteString key, long timestamp, Object details) {}

    private final Workers workers;
    private final Counters counters;
    private final long mostKeptBytes;

    /** Those whose calls have been sent back, oldest first. */
    private final Map<Question, Queue<Read<?>>> left = new HashMap<>();

    /** Of the results that came between two copies. */
    private long keptBytes;

    SlowReads(Workers workers, Counters counters, long mostKeptBytes) {
        this.workers = workers;
        this.counters = counters;
        this.mostKeptBytes = mostKeptBytes;
    }

    /**
     * Takes over the read of an earlier copy of the call, or else begins one.
     *
     * @param scope no read is taken over from another
     * @param details all that the result depends on, besides the key and the timestamp. Its class decides the result's.
     */
    public <T> void serve(Call call, Object scope, Object details, Consumer<Read<T>> begin, Consumer<T> done) {
        if (call.isAnswered()) {
            return;
        }
        Request request = call.request();
        Question question = new Question(scope, request.getClient(), request.getKey(), request.getTimestamp(), details);
        Queue<Read<?>> earlier = left.isEmpty() ? null : left.get(question);
        if (earlier == null) {
            Read<T> read = new Read<>(question, call, done);
            call.whenAnswered(read::leave);
            begin.accept(read);
        } else {
            @SuppressWarnings("unchecked") // The details are equal.
            Read<T> read = (Read<T>) earlier.element();
            counters.add(Counter.READS_TAKEN_OVER, 1);
            read.passTo(call, done);
        }
    }

    /** Stands for whichever copy waits for it. It counts as answered once it has ended, or has been dropped. */
    public final class Read<T> implements Call {
        private final Question question;
        private final Request request;
        private Call call;
        private Consumer<T> done;
        private @Nullable Supplier<@Nullable String> holdup;
        private @Nullable ByteString awaited;
        private volatile boolean ended;
        private int copies;
        private @Nullable T kept;
        private long bytes;

        private Read(Question question, Call call, Consumer<T> done) {
            this.question = question;
            this.call = call;
            this.done = done;
            request = call.request();
        }

        public void finish(T result, ToLongFunction<T> size) {
            if (ended) {
                return;
            }
            ended = true;
            if (!call.isAnswered()) {
                done.accept(result);
            } else if (keptBytes < mostKeptBytes || size.applyAsLong(result) == 0) {
                kept = result;
                bytes = size.applyAsLong(result);
                keptBytes += bytes;
            } else {
                forget();
            }
        }

        private void leave() {
            if (ended) {
                return;
            }
            left.computeIfAbsent(question, _ -> new ArrayDeque<>(1)).add(this);
            int seen = copies;
            workers.after(GRACE_MICROS, () -> {
                if (copies == seen) {
                    ended = true;
                    forget();
                }
            });
        }

        private void passTo(Call next, Consumer<T> nextDone) {
            T result = kept;
            forget();
            copies++;
            call = next;
            done = nextDone;
            if (result != null) {
                done.accept(result);
                return;
            }
            call.whenAnswered(this::leave);
            if (holdup != null) {
                call.heldUpBy(holdup);
            }
            if (awaited != null) {
                call.waitsFor(awaited);
            }
        }

        private void forget() {
            Queue<Read<?>> same = left.get(question);
            if (same != null && same.remove(this) && same.isEmpty()) {
                left.remove(question);
            }
            keptBytes -= bytes;
            bytes = 0;
            kept = null;
        }

        @Override
        public Request request() {
            return request;
        }

        @Override
        public boolean isAnswered() {
            return ended;
        }

        /** Ends it without a result, so that the next copy begins anew. */
        @Override
        public void reply(Response.Builder refusal) {
            ended = true;
            forget();
            call.reply(refusal);
        }

        @Override
        public void heldUpBy(Supplier<@Nullable String> cause) {
            holdup = cause;
            call.heldUpBy(cause);
        }

        @Override
        public void waitsFor(ByteString key) {
            awaited = key;
            call.waitsFor(key);
        }
    }
}
