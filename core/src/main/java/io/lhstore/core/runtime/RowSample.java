package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.core.time.Clock;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.rights.Scopes;
import io.lhstore.protocol.wire.Activity;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that one kind of event has hit most in the last 10 to 20 s. It looks at a few hundred events a second
 * however many there are, and the rest cost a decrement each.
 */
public final class RowSample {
    private static final long WINDOW_MILLIS = 10_000;
    private static final int SAMPLES_PER_WINDOW = 4096;
    private static final int SLOTS = 256;

    /** Rows that share a slot cancel each other out, so one that is much hotter than the rest keeps it. */
    private static final class Window {
        final long began;
        final long[] positions = new long[SLOTS];
        final long[] weights = new long[SLOTS];
        final @Nullable ByteString[] rows = new ByteString[SLOTS];
        long events;
        int samples;

        Window(long began) {
            this.began = began;
        }

        void add(ByteString key, long weight) {
            // Rows of one name have one position in all tables.
            long position = Keys.position(key) ^ Keys.table(key);
            // The high bits are the same throughout a bucket.
            int slot = (int) position & (SLOTS - 1);
            if (positions[slot] == position || weights[slot] >= weight) {
                weights[slot] += positions[slot] == position ? weight : -weight;
            } else if (Keys.isValid(key)) {
                positions[slot] = position;
                weights[slot] = weight - weights[slot];
                rows[slot] = Scopes.of(Keys.table(key), ByteString.copyFrom(Keys.row(key)));
            }
        }

        void addTo(Map<ByteString, Long> sums) {
            for (int slot = 0; slot < SLOTS; slot++) {
                if (rows[slot] != null) {
                    sums.merge(rows[slot], weights[slot], Long::sum);
                }
            }
        }
    }

    private final Clock clock;
    /** Hears each sample, and how many events it stands for. */
    private final ObjIntConsumer<ByteString> listener;
    /** Its own, so that being watched changes nothing else that a node does. */
    private final SplittableRandom random = new SplittableRandom(1);

    private Window current = new Window(0);
    private Window previous = current;
    private int meanGap = 1;
    private int gap = 1;
    private int countdown = 1;

    RowSample(Clock clock, ObjIntConsumer<ByteString> listener) {
        this.listener = listener;
        this.clock = clock;
    }

    public void count(ByteString key) {
        if (--countdown == 0) {
            sample(Notices.subjectOrSelf(key));
        }
    }

    private void sample(ByteString key) {
        turn();
        current.events += gap;
        current.add(key, gap);
        listener.accept(key, gap);
        if (++current.samples % (SAMPLES_PER_WINDOW / 4) == 0 && current.samples >= SAMPLES_PER_WINDOW) {
            meanGap *= 2;
        }
        // A fixed gap could keep missing one key of each transaction.
        gap = random.nextInt(1, 2 * meanGap);
        countdown = gap;
    }

    private void turn() {
        long age = clock.now() - current.began;
        if (age >= WINDOW_MILLIS) {
            previous = age < 2 * WINDOW_MILLIS ? current : new Window(clock.now() - WINDOW_MILLIS);
            current = new Window(clock.now());
            meanGap = (int) Math.max(1, previous.events / SAMPLES_PER_WINDOW);
        }
    }

    public Activity.Rates rates(int most) {
        turn();
        Map<ByteString, Long> sums = new HashMap<>();
        current.addTo(sums);
        long events = current.events;
        if (previous.began < current.began) {
            previous.addTo(sums);
            events += previous.events;
        }
        float seconds = Math.max(1, clock.now() - previous.began) / 1000f;
        Activity.Rates.Builder rates = Activity.Rates.newBuilder().setPerSecond(events / seconds);
        sums.entrySet().stream()
                // Less than this may be one sample of a cold row.
                .filter(row -> row.getValue() >= 2L * meanGap - 1)
                .sorted(Map.Entry.<ByteString, Long>comparingByValue(Comparator.reverseOrder())
                        .thenComparing(Map.Entry.comparingByKey(Keys.ORDER)))
                .limit(most)
                .forEach(row -> rates.addRowsBuilder()
                        .setTable(Scopes.table(row.getKey()))
                        .setRow(Scopes.row(row.getKey()))
                        .setPerSecond(row.getValue() / seconds));
        return rates.build();
    }
}
