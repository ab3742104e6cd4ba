package io.lhstore.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.time.Clock;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.RowMarks;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class RowSampleTest {
    @Test
    void anInternalKeyCountsForTheRowThatItIsAbout() {
        RowSample sample = new RowSample(new Clock(100), (_, _) -> {});
        ByteString key = Keys.encode(Keys.utf8("hot"), Keys.utf8("column"));

        sample.count(RowMarks.guard(key));
        sample.count(Notices.notice("observer", key));
        sample.count(key);

        assertThat(sample.rates(10).getRowsList()).singleElement().satisfies(row -> {
            assertThat(row.getRow().toStringUtf8()).isEqualTo("hot");
            assertThat(row.getPerSecond()).isEqualTo(sample.rates(10).getPerSecond());
        });
    }
}
