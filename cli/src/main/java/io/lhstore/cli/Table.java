package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.cli.text.Escapes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Aligned columns under a heading. */
final class Table {
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    Table(String... heading) {
        widths = new int[heading.length];
        add((Object[]) heading);
    }

    void add(Object... cells) {
        List<String> row = Arrays.stream(cells)
                .map(cell -> Escapes.escape(
                        cell instanceof byte[] bytes ? bytes : cell.toString().getBytes(UTF_8)))
                .toList();
        Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
        rows.add(row);
    }

    void print() {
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
