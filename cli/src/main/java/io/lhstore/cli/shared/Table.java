package io.lhstore.cli.shared;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.cli.text.Escapes;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Aligned columns under a heading. */
public final class Table {
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    public Table(String... heading) {
        widths = new int[heading.length];
        add((Object[]) heading);
    }

    public static String size(long bytes) {
        int power = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes)) / 10;
        String unit = power == 0 ? "B" : "KMGTPE".charAt(power - 1) + "iB";
        return new DecimalFormat("0.#", DecimalFormatSymbols.getInstance(Locale.ROOT))
                        .format(Math.scalb((double) bytes, -10 * power))
                + " " + unit;
    }

    public void add(Object... cells) {
        List<String> row = Arrays.stream(cells)
                .map(cell -> Escapes.escape(
                        cell instanceof byte[] bytes ? bytes : cell.toString().getBytes(UTF_8)))
                .toList();
        Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
        rows.add(row);
    }

    public void print() {
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + 2);
            }
            System.out.println(line.toString().stripTrailing());
        }
    }
}
