package io.lhstore.bench.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Key;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One run's keys and values, and their names in the history. A few rows are hot, and the rest keep growing in number so
 * that the file never stops splitting. No two values are equal, and each can be checked by itself.
 */
final class KeySpace {
    private static final int HOT_ROWS = 6;
    private static final int FIRST_ROWS = 200;
    private static final int VALUES_PER_NEW_ROW = 150;
    private static final int COLUMNS = 4;
    private static final int VALUES_PER_PAGE = 10;
    private static final int VALUES_PER_LARGE_PAGE = 1000;

    private final String prefix = "chaos-" + Long.toString(System.currentTimeMillis(), 36) + "-";
    private final AtomicLong values = new AtomicLong();

    String row() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long rows = random.nextInt(5) == 0 ? HOT_ROWS : FIRST_ROWS + values.get() / VALUES_PER_NEW_ROW;
        return prefix + random.nextLong(rows);
    }

    Key key() {
        return Key.of(row(), "c" + ThreadLocalRandom.current().nextInt(COLUMNS));
    }

    byte[] newValue() {
        return value(values.incrementAndGet()).getBytes(UTF_8);
    }

    boolean owns(Key key) {
        return new String(key.row(), UTF_8).startsWith(prefix);
    }

    static String name(Key key) {
        return new String(key.row(), UTF_8) + "/" + new String(key.column(), UTF_8);
    }

    /** The value's number, or the whole text if that is not a value which was ever made. */
    static String name(byte[] value) {
        String text = new String(value, UTF_8);
        String number = text.substring(0, Math.max(0, text.indexOf(' ')));
        return number.matches("[0-9]{1,18}") && text.equals(value(Long.parseLong(number))) ? number : "'" + text + "'";
    }

    /** Most are small. Pages are stored apart from their keys, and large ones span batches. Some can be compressed. */
    private static String value(long number) {
        int size = number % VALUES_PER_LARGE_PAGE == 0 ? 15_000 : number % VALUES_PER_PAGE == 0 ? 1000 : 0;
        byte[] noise = new byte[size + (int) (number % 67)];
        new SplittableRandom(number).nextBytes(noise);
        return number + " " + HexFormat.of().formatHex(noise).repeat(number % 3 == 0 ? 2 : 1);
    }
}
