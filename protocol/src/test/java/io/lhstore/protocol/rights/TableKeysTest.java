package io.lhstore.protocol.rights;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No row's name gets a key into another table, or within a right to one. */
class TableKeysTest {
    private static final long PAGES = TableIds.next(0, 1_800_000_000_000L << 20, new Random(1));
    private static final long LINKS = TableIds.next(TableIds.serial(PAGES), 0, new Random(1));
    private static final byte[] COLUMN = {'c'};

    /** Rows that imitate every part of a table's key or scope, and the longest. */
    private static List<ByteString> forgeries() {
        ByteString real = Keys.encode(PAGES, Keys.utf8("row"), new byte[0]);
        List<ByteString> rows = new ArrayList<>(List.of(
                copyFromUtf8("row"),
                Scopes.of(PAGES, copyFromUtf8("row")),
                Scopes.of(TableIds.DEFAULT, Scopes.of(PAGES, copyFromUtf8("row"))),
                ByteString.fromHex("ff"),
                ByteString.fromHex("ff".repeat(Limits.ROW_BYTES))));
        for (int from = 0; from <= real.size(); from++) {
            rows.add(real.substring(from));
        }
        return rows.stream().distinct().toList();
    }

    @Test
    void everyKeyOfEveryTableIsItsOwn() {
        Set<ByteString> keys = new HashSet<>();
        for (long table : List.of(TableIds.DEFAULT, PAGES, LINKS)) {
            for (ByteString row : forgeries()) {
                ByteString key = Keys.encode(table, row.toByteArray(), COLUMN);

                assertThat(keys.add(key)).isTrue();
                assertThat(Keys.isValid(key)).isTrue();
                assertThat(Keys.table(key)).isEqualTo(table);
                assertThat(Keys.row(key)).isEqualTo(row.toByteArray());
                assertThat(Keys.column(key)).isEqualTo(COLUMN);
                assertThat(Keys.hash(key)).isEqualTo(Keys.hashOfRow(row.toByteArray()));
                assertThat(ScanFilters.accepts(ScanFilter.getDefaultInstance(), key))
                        .isEqualTo(table == TableIds.DEFAULT);
                assertThat(ScanFilters.accepts(
                                ScanFilter.newBuilder().setTable(PAGES).build(), key))
                        .isEqualTo(table == PAGES);
                assertThat(CombinerQueues.readKey(
                                ByteBuffer.wrap(CombinerQueues.Form.INTEGERS.addition(key, new byte[Long.BYTES]))))
                        .isEqualTo(key);
            }
        }
    }

    /** Releases without tables read all 16 bits as the row's length, and have never stored a key with a longer one. */
    @Test
    void noEarlierReleaseCanHaveStoredATablesKey() {
        for (ByteString row : forgeries()) {
            ByteBuffer key = Keys.encode(PAGES, row.toByteArray(), COLUMN).asReadOnlyByteBuffer();

            assertThat(Short.toUnsignedInt(key.getShort(Keys.POSITION_BYTES))).isGreaterThan(8192);
            assertThat(Keys.encode(TableIds.DEFAULT, row.toByteArray(), COLUMN))
                    .isEqualTo(Keys.encode(row.toByteArray(), COLUMN));
        }
    }

    @Test
    void theNamesOfReservedRowsAndRecipesMeanNothingInATable() {
        for (ByteString reserved : List.of(
                ReservedRows.standIn(7),
                Keys.encode(ByteString.fromHex("ff6c686e6f7465ff").toByteArray(), COLUMN))) {
            assertThat(KeyKind.of(Keys.encode(PAGES, Keys.row(reserved), COLUMN)))
                    .isEqualTo(KeyKind.USER);
        }
        for (String row : List.of("words#index//0", "words#index", "combiner:sums:0")) {
            byte[] column = row.startsWith("combiner") ? new byte[CombinerQueues.COLUMN_BYTES] : Keys.utf8("rows");

            assertThat(RecipeKeys.includes(Keys.encode(Keys.utf8(row), column))).isTrue();
            assertThat(RecipeKeys.includes(Keys.encode(PAGES, Keys.utf8(row), column)))
                    .isFalse();
        }
    }

    @Test
    void aKeyWithNoTablesIdIsMalformed() {
        for (long id : List.of(1L, -1L, 0xFF6C_6870_7269_6DFFL, PAGES << 2)) {
            assertThat(Keys.isValid(Keys.encode(id, new byte[8], COLUMN))).isFalse();
        }
        ByteString key = Keys.encode(PAGES, new byte[0], new byte[0]);
        for (int size = 0; size < key.size(); size++) {
            assertThat(Keys.isValid(key.substring(0, size))).isFalse();
        }
        assertThat(Keys.isValid(Keys.encode(PAGES, new byte[Limits.ROW_BYTES + 1], COLUMN)))
                .isFalse();
    }

    @Test
    void aRightReachesOnlyItsOwnTable() {
        for (long granted : List.of(TableIds.DEFAULT, PAGES)) {
            for (ByteString prefix : forgeries()) {
                if (prefix.size() > Rights.PREFIX_BYTES) {
                    continue;
                }
                Rights rights = new Rights("team", List.of(), List.of(Scopes.of(granted, prefix)));
                for (long table : List.of(TableIds.DEFAULT, PAGES, LINKS)) {
                    for (ByteString row : forgeries()) {
                        boolean expected = table == granted && row.startsWith(prefix);

                        assertThat(rights.mayWrite(Keys.encode(table, row.toByteArray(), COLUMN)))
                                .isEqualTo(expected);
                        assertThat(allows(rights, scan(table, row))).isEqualTo(expected);
                    }
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"row", ""})
    void anAllowedFilterOpensNoOtherTable(String prefix) {
        ByteString own = copyFromUtf8(prefix);
        Rights rights = new Rights("team", List.of(Scopes.of(TableIds.DEFAULT, own)), List.of());
        Request.Scan.Builder everywhere = scan(TableIds.DEFAULT, own);
        everywhere.getFilterBuilder().setAllTables(true);
        ByteString other = Keys.encode(PAGES, own.toByteArray(), COLUMN);

        assertThat(allows(rights, everywhere)).isFalse();
        for (int size = 0; size <= other.size(); size++) {
            Request.Scan.Builder listing = scan(TableIds.DEFAULT, own).setPrefix(other.substring(0, size));

            assertThat(allows(rights, listing) && ScanFilters.accepts(listing.build(), other))
                    .isFalse();
        }
    }

    @Test
    void anAnswerNamesNoRowOfAnotherTable() {
        AnswerGuard guard = new AnswerGuard(
                new Rights("team", List.of(copyFromUtf8("row"), Scopes.of(LINKS, ByteString.EMPTY)), List.of()));
        ByteString hidden = Keys.encode(PAGES, Keys.utf8("row-secret"), COLUMN);

        ByteString resume =
                guard.shown(Response.newBuilder().setResume(hidden).build()).getResume();

        assertThat(resume.toStringUtf8()).doesNotContain("secret");
        assertThat(Keys.ORDER.compare(hidden, resume)).isNegative();
        assertThat(Keys.ORDER.compare(resume, Keys.encode(LINKS, Keys.row(hidden), new byte[0])))
                .isNegative();
        assertThat(guard.shown("table " + TableIds.text(PAGES) + ", row \"row-secret\""))
                .doesNotContain("secret");
        assertThat(guard.shown("table " + TableIds.text(LINKS) + ", row \"own\""))
                .contains("own");
    }

    private static Request.Scan.Builder scan(long table, ByteString rowPrefix) {
        return Request.Scan.newBuilder()
                .setFilter(ScanFilter.newBuilder().setTable(table).setRowPrefix(rowPrefix));
    }

    private static boolean allows(Rights rights, Request.Scan.Builder scan) {
        return new RequestGuard(rights)
                        .answer(Request.newBuilder()
                                .setKey(Keys.startOf(0))
                                .setScan(scan)
                                .build())
                == null;
    }
}
