package io.lhstore.core.node;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Environment;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.Log;
import io.lhstore.core.io.Network;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.io.Spill;
import io.lhstore.core.io.Workers;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.LogBatch;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** For a node that replays its log and never runs. It reaches no disk and no peer, and a replay reads no rows. */
final class ReplayEnvironment {
    private ReplayEnvironment() {}

    static Environment of(ByteString checkpoint, LastChanges.Batches log, Consumer<RowChange> changes) {
        return new Environment(
                unusable(Network.class),
                unusable(Workers.class),
                new ReadOnlyLog(log),
                new WriteOnlyRows(checkpoint, changes),
                unusable(Spill.class),
                new SplittableRandom(0));
    }

    private static <T> T unusable(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> {
            throw new UnsupportedOperationException(method.toString());
        }));
    }

    private record ReadOnlyLog(LastChanges.Batches batches) implements Log {
        @Override
        public void replay(long sequence, Consumer<LogBatch> reader) {
            batches.replay(sequence, reader);
        }

        @Override
        public void append(LogBatch batch) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void dropThrough(long sequence) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void startAfresh() {
            throw new UnsupportedOperationException();
        }

        @Override
        public long freeBytes() {
            return Long.MAX_VALUE;
        }
    }

    private static final class NoneKept implements KeptRows {
        @Override
        public List<Copy> list() {
            return List.of();
        }

        @Override
        public boolean append(Copy copy, List<RowChange> chunk) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Rows.Export read(Copy copy, Span span) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void remove(Copy copy) {
            throw new UnsupportedOperationException();
        }
    }

    private record WriteOnlyRows(ByteString checkpoint, Consumer<RowChange> receiver) implements Rows {
        @Override
        public void write(long sequence, List<RowChange> changes) {
            changes.forEach(receiver);
        }

        @Override
        public long sequence() {
            return 0;
        }

        @Override
        public KeptRows kept() {
            return new NoneKept();
        }

        @Override
        public Holes holes() {
            return Holes.NONE;
        }

        @Override
        public void flush() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean skippedCheckpoint() {
            throw new UnsupportedOperationException();
        }

        @Override
        public RowChange.Version read(ByteString key, long before) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Answer readAtOnce(ByteString key, long before) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<ByteString> names(long table, ByteString from, @Nullable ByteString to, int limit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long outcome(ByteString key, long start) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean conflicts(ByteString key, long start) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Page changes(Query query) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Export export(Span span) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<Runnable> bypassCaches(Range range) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Export commits(Range range) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void keepCommitsFrom(long start) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void keepDeletionsFrom(long commit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void collect(long safePoint) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long[] sizes(List<Range> ranges) {
            throw new UnsupportedOperationException();
        }
    }
}
