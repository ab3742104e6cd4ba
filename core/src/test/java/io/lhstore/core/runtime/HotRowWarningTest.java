package io.lhstore.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.time.Clock;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.rights.AnswerGuard;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.rights.Scopes;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HotRowWarningTest {
    private static final long PATIENTS = TableIds.next(0, 1_800_000_000_000L << 20, new Random(1));

    @Test
    void onlyThoseWhoMayReadItsTableAreToldItsName() {
        ByteString key = Keys.encode(PATIENTS, Keys.utf8("alice"), new byte[0]);
        HotRows rows = new HotRows(new Clock(100));
        for (int i = 0; i < 10_000; i++) {
            rows.reads().count(key);
        }
        String warning = rows.majority().warning().orElseThrow();

        assertThat(readerOf(PATIENTS).shown(warning)).contains("alice");
        assertThat(readerOf(TableIds.DEFAULT).shown(warning))
                .contains("hot row")
                .doesNotContain("alice");
        assertThat(rows.majority().key().map(Keys::hash)).contains(Keys.hash(key));
    }

    private static AnswerGuard readerOf(long table) {
        return new AnswerGuard(new Rights("team", List.of(Scopes.of(table, ByteString.copyFromUtf8("a"))), List.of()));
    }
}
