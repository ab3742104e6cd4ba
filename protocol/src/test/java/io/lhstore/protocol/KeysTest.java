package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class KeysTest {
    private static final byte[] NONE = {};

    /** Stored data depends on these bytes. The hash of nothing is XXH3's published 2d06800538d394c2, here reversed. */
    @Test
    void theEncodingIsFixed() {
        assertThat(Keys.hashOfRow(NONE)).isEqualTo(0x2d06_8005_38d3_94c2L);
        assertThat(HexFormat.of()
                        .formatHex(Keys.encode(NONE, "c".getBytes(UTF_8)).toByteArray()))
                .isEqualTo("4329cb1ca00160b4" + "0000" + "63");
    }

    @Property(seed = "1")
    void aKeyGivesBackItsParts(@ForAll @Size(max = 600) byte[] row, @ForAll byte[] column) {
        ByteString key = Keys.encode(row, column);
        assertThat(Keys.row(key)).isEqualTo(row);
        assertThat(Keys.column(key)).isEqualTo(column);
        assertThat(Keys.hash(key)).isEqualTo(Keys.hashOfRow(row));
        assertThat(Keys.isValid(key)).isTrue();
        assertThat(Keys.ORDER.compare(Keys.startOf(Keys.position(key)), key)).isNegative();
    }

    @Property(seed = "1")
    void theOrderIsThatOfUnsignedBytesAfterAnySharedPrefix(
            @ForAll @Size(max = 40) byte[] prefix,
            @ForAll @Size(max = 2) byte[] one,
            @ForAll @Size(max = 2) byte[] other) {
        ByteString first = ByteString.copyFrom(prefix).concat(ByteString.copyFrom(one));
        ByteString second = ByteString.copyFromUtf8("cut")
                .concat(ByteString.copyFrom(prefix))
                .concat(ByteString.copyFrom(other))
                .substring(3);

        assertThat(Integer.signum(Keys.ORDER.compare(first, second)))
                .isEqualTo(Integer.signum(Arrays.compareUnsigned(one, other)));
    }

    @Property(seed = "1")
    void columnsKeepTheirUnsignedOrder(@ForAll byte[] row, @ForAll byte[] one, @ForAll byte[] other) {
        assertThat(Integer.signum(Keys.ORDER.compare(Keys.encode(row, one), Keys.encode(row, other))))
                .isEqualTo(Integer.signum(Arrays.compareUnsigned(one, other)));
    }

    @Property(seed = "1")
    void noTruncationOrStrayBytesPassAsAKey(@ForAll @Size(min = 1) byte[] row, @ForAll byte[] stray) {
        ByteString key = Keys.encode(row, NONE);
        for (int length = 0; length < key.size(); length++) {
            assertThat(Keys.isValid(key.substring(0, length))).isFalse();
        }
        assertThat(Keys.isValid(ByteString.copyFrom(stray))).isFalse();
    }

    @Test
    void theLimitsAreExact() {
        byte[] row = new byte[Limits.ROW_BYTES];
        byte[] column = new byte[Limits.COLUMN_BYTES];
        assertThat(Keys.isValid(Keys.encode(row, column))).isTrue();
        assertThat(Keys.isValid(Keys.encode(Arrays.copyOf(row, row.length + 1), NONE)))
                .isFalse();
        assertThat(Keys.isValid(Keys.encode(NONE, Arrays.copyOf(column, column.length + 1))))
                .isFalse();
    }
}
