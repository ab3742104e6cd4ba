package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.KeyText;
import io.lhstore.core.time.Clock;
import io.lhstore.protocol.Keys;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows that this node serves most. A conflict is a refused lock, or a wait for the turn on a key. */
public record HotRows(RowSample reads, RowSample writes, RowSample conflicts, Majority majority) {
    HotRows(Clock clock) {
        this(clock, new Majority(clock));
    }

    private HotRows(Clock clock, Majority majority) {
        this(
                new RowSample(clock, majority::vote),
                new RowSample(clock, majority::vote),
                new RowSample(clock, (_, _) -> {}),
                majority);
    }

    /** Boyer and Moore's vote among the sampled reads and writes. It must be quicker than the verdict that a node is slow. */
    public static final class Majority {
        private static final long ROUND_MILLIS = 200;
        private static final long VALID_MILLIS = 1000;
        /** Fewer requests than this keep no sound machine busy. */
        private static final int LEAST_PER_SECOND = 500;

        private static final int LEAST_SAMPLES = 16;

        private final Clock clock;
        private long candidate;
        private int lead;
        private long roundBegan;
        private int samples;
        private int votes;
        private long requests;
        private @Nullable ByteString winner;
        private long wonAt;

        private Majority(Clock clock) {
            this.clock = clock;
        }

        /** A key of the row that now gets over half of this node's reads and writes, if those are many. */
        public Optional<ByteString> key() {
            return Optional.ofNullable(clock.now() - wonAt < VALID_MILLIS ? winner : null);
        }

        /** In the form by which a limited client's answers lose the names that it may not read. */
        public Optional<String> warning() {
            return key().map(key -> "most of its requests are for "
                    + (Keys.isInNamedTable(key) ? "a hot row: " : "the hot ") + KeyText.ofRow(key));
        }

        private void vote(ByteString key, int weight) {
            if (clock.now() - roundBegan >= ROUND_MILLIS) {
                roundBegan = clock.now();
                samples = 0;
                lead = 0;
            }
            samples++;
            long position = Keys.position(key);
            if (lead == 0) {
                candidate = position;
                votes = 0;
                requests = 0;
            }
            if (position != candidate) {
                lead--;
                return;
            }
            lead++;
            votes++;
            requests += weight;
            if (votes > Math.max(LEAST_SAMPLES, samples / 2)
                    && requests >= LEAST_PER_SECOND * ROUND_MILLIS / 1000
                    && Keys.isValid(key)) {
                winner = ByteString.copyFrom(key.asReadOnlyByteBuffer());
                wonAt = clock.now();
            }
        }
    }
}
