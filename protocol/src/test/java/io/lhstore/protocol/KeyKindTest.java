package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyKindTest {
    private static final ByteString KEY = key("a row of some length", "column");
    private static final ByteString NOTICE = Notices.notice("watch", KEY);

    private static final Map<KeyKind, ByteString> SAMPLES = Map.ofEntries(
            Map.entry(KeyKind.USER, KEY),
            Map.entry(KeyKind.STAND_IN, ReservedRows.standIn(7)),
            Map.entry(KeyKind.NOTICE, NOTICE),
            Map.entry(KeyKind.TRIGGER, Notices.trigger("watch", KEY, 7)),
            Map.entry(KeyKind.BACKFILL, SweepMarks.trigger("watch", KEY, 7)),
            Map.entry(KeyKind.TALLY, SweepMarks.tally(1, 2, 3, 4, 5)),
            Map.entry(KeyKind.ROW_MARK, RowMarks.deletion(KEY)),
            Map.entry(KeyKind.REMINDER, Notices.reminder(NOTICE)),
            Map.entry(KeyKind.SHELVED, new Shelved(NOTICE, 1, 2, 3).key()),
            Map.entry(KeyKind.PAGE, Notices.page(0, "watch", 7)),
            Map.entry(KeyKind.OUTCOMES, Notices.outcomes(0, 7)),
            Map.entry(KeyKind.UNKNOWN, key("\377lhnote\377", "?")));

    private static ByteString key(String row, String column) {
        return Keys.encode(row.getBytes(ISO_8859_1), column.getBytes(ISO_8859_1));
    }

    @Test
    void eachKeyIsOfTheKindThatItWasMadeAs() {
        assertThat(SAMPLES).containsOnlyKeys(KeyKind.values());
        SAMPLES.forEach((kind, key) -> {
            assertThat(KeyKind.of(key)).isEqualTo(kind);
            assertThat(Keys.isValid(key))
                    .as("%s", kind)
                    .isEqualTo(kind != KeyKind.REMINDER
                            && kind != KeyKind.SHELVED
                            && kind != KeyKind.OUTCOMES
                            && kind != KeyKind.UNKNOWN);
        });
    }

    @Test
    void rowsThatOnlyResembleReservedOnesAreAUsers() {
        for (String row : new String[] {"\377", "\377lhnote", "\377lhnotf\377", "\377lhnote\377N", "\377lhprim\377"}) {
            assertThat(KeyKind.of(key(row, "Nsome long column"))).isEqualTo(KeyKind.USER);
        }
    }

    /** The bounds of scans, and the keys of malformed requests, are cut anywhere. */
    @Test
    void theStartOfAnInternalKeyIsInternalOnceItHasItsTag() {
        SAMPLES.forEach((kind, key) -> {
            for (int length = 0; length <= key.size(); length++) {
                assertThat(KeyKind.of(key.substring(0, length)).isInternal())
                        .isEqualTo(kind.isInternal() && length > KeyKind.TAG_AT);
            }
        });
    }
}
