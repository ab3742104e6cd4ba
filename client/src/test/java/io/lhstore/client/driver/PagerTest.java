package io.lhstore.client.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Page;
import io.lhstore.protocol.Keys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PagerTest {
    private int held;

    @Test
    void emptyPagesSayNothingOfTheSizeOfTheNextOnes() {
        assertThat(mostHeld(pager())).isLessThanOrEqualTo(16);
    }

    @Test
    void aStretchThatCannotBeAskedForIsNotPassedOver() {
        Pager pager = new Pager(Stream.of(new Pager.Stretch(Keys.startOf(0), (from, limit) -> {
            throw new IllegalStateException("ended");
        })));

        assertThatThrownBy(pager::next).hasMessage("ended");
        assertThatThrownBy(pager::next).hasMessage("ended");
    }

    private Pager pager() {
        Pager.Pages pages = (from, limit) -> {
            held++;
            return CompletableFuture.completedFuture(new Page(List.of(), ByteString.EMPTY));
        };
        return Pager.withFullPages(
                LongStream.range(0, 1024).mapToObj(first -> new Pager.Stretch(Keys.startOf(first), pages)));
    }

    private int mostHeld(Pager pager) {
        int most = 0;
        while (pager.next() != null) {
            most = Math.max(most, held--);
        }
        return most;
    }
}
