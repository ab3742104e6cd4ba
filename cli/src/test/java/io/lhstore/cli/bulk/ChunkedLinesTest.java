package io.lhstore.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Cell;
import io.lhstore.client.Table;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkedLinesTest {
    private static final List<String> ENDINGS = List.of("\n", "\r\n", "\n\n", " \n", "\n\uFEFF", "\r");

    @ParameterizedTest
    @CsvSource({"15000, 0", "29999, 0", "15000, 1000000"})
    void allThatPrecedesABadLineComesInOrderWithItsNumber(int good, int longValue) {
        StringBuilder text = new StringBuilder();
        List<String> expected = new ArrayList<>();
        long line = 1;
        for (int i = 0; i < good; i++) {
            boolean endsRound = i % 1001 == 1000;
            String value = "é}".repeat(i == 9000 ? longValue / 3 : 20);
            String object = endsRound
                    ? "{\"complete\":\"1\"}"
                    : "{\"row\":\"%d\",%s\"value\":\"%s\"}".formatted(i, i % 7 == 0 ? "\n" : "", value);
            String whole = object + ENDINGS.get(i % ENDINGS.size());
            text.append(whole);
            expected.add(endsRound ? "round" : i + " at " + line);
            line += whole.split("\r\n|\r|\n", -1).length - 1;
        }
        text.append("{\"row\":\"bad}\n").append("{\"row\":\"late\",\"value\":\"\"}\n".repeat(3 * (30_000 - good)));

        List<String> seen = new ArrayList<>();
        ChunkedLines<Cell> lines = new ChunkedLines<>(
                Table.DEFAULT,
                cell -> cell,
                (cell, at) ->
                        seen.add(cell == null ? "round" : new String(cell.key().row(), UTF_8) + " at " + at));

        assertThatThrownBy(() ->
                        lines.read(new ByteArrayInputStream(text.toString().getBytes(UTF_8))))
                .isInstanceOf(BadInputException.class);
        assertThat(seen).isEqualTo(expected);
        assertThat(lines.line()).isEqualTo(line);
    }
}
