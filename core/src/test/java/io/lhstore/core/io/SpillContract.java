package io.lhstore.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.LogEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What every {@link Spill} must do. */
public abstract class SpillContract {
    /** Ten entries of 104 bytes. */
    protected static final List<LogEntry> ENTRIES = IntStream.rangeClosed(1, 10)
            .mapToObj(term -> LogEntry.newBuilder()
                    .setTerm(term)
                    .setCommand(ByteString.copyFromUtf8(".".repeat(100)))
                    .build())
            .toList();

    protected abstract Spill open();

    @Test
    void givesAsManyEntriesAsFitAndOneAtLeast() {
        Spill spill = open();
        assertThat(spill.put(7, ENTRIES)).isTrue();

        assertThat(spill.get(7, 0, Integer.MAX_VALUE)).isEqualTo(ENTRIES);
        assertThat(spill.get(7, 2, 3 * 104)).isEqualTo(ENTRIES.subList(2, 5));
        assertThat(spill.get(7, 2, 3 * 104 - 1)).isEqualTo(ENTRIES.subList(2, 4));
        assertThat(spill.get(7, 9, 1)).isEqualTo(ENTRIES.subList(9, 10));
    }

    @Test
    void whatWasRemovedIsLostAndTheRestStays() {
        Spill spill = open();
        spill.put(1, ENTRIES);
        spill.put(2, ENTRIES.reversed());
        spill.remove(1);

        assertThat(spill.get(1, 0, 1000)).isEmpty();
        assertThat(spill.get(2, 0, 1)).containsExactly(ENTRIES.getLast());
    }
}
