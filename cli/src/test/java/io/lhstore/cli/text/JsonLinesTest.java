package io.lhstore.cli.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Key;
import io.lhstore.client.Table;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest {
    private static final String CLEAN = """
            {"row":"Zürich","column":"","value":"😀 \\"1\\"\\n"}
            {"row":"007","column":"n","valueBase64":"AAH/"}
            """;

    @Test
    void anyBytesSurvive() throws IOException {
        Random random = new Random(1);
        for (int i = 0; i < 5000; i++) {
            byte[] bytes = new byte[i == 0 ? 8 << 10 : random.nextInt(5)];
            random.nextBytes(bytes);
            Cell read =
                    read(write(List.of(new Cell(Key.of(bytes, bytes), bytes)))).getFirst();
            assertThat(read.key()).isEqualTo(Key.of(bytes, bytes));
            assertThat(read.value()).isEqualTo(bytes);
        }
    }

    @Test
    void filesAsPeopleSaveThemReadLikeCleanOnes() throws IOException {
        for (String saved : List.of(
                CLEAN, "\uFEFF" + CLEAN, CLEAN.replace("\n", "\r\n"), CLEAN.replace("\n", "\n \n\n"), CLEAN.strip())) {
            assertThat(write(read(saved.getBytes(UTF_8)))).asString(UTF_8).isEqualTo(CLEAN);
        }
    }

    @Test
    void joinedFilesMayEachHaveAByteOrderMarkAndAValueKeepsItsOwn() throws IOException {
        String file = "{\"row\":\"a\",\"column\":\"\",\"value\":\"\uFEFFb\"}\n";
        // Enough for marks at the ends of the reader's buffers. Every other file is empty.
        String joined = ("\uFEFF" + file + "\uFEFF").repeat(10_000);
        assertThat(write(read(joined.getBytes(UTF_8)))).asString(UTF_8).isEqualTo(file.repeat(10_000));

        assertThatThrownBy(() -> read(("\uFEFF" + file.strip()).repeat(2).getBytes(UTF_8)))
                .hasMessageContaining("byte-order mark");
    }

    @Test
    void everyUsualBase64GivesTheSameBytes() throws IOException {
        for (int length = 200; length < 203; length++) {
            byte[] bytes = new byte[length];
            new Random(length).nextBytes(bytes);
            for (Base64.Encoder encoder :
                    List.of(Base64.getEncoder(), Base64.getUrlEncoder(), Base64.getMimeEncoder())) {
                String padded = encoder.encodeToString(bytes);
                for (String text : List.of(padded, padded.replaceAll(".{7}", "$0\n"))) {
                    String line = "{\"row\":\"a\",\"valueBase64\":\"%s\"}"
                            .formatted(text.replace("\r", "\\r").replace("\n", "\\n"));
                    assertThat(read(line.getBytes(UTF_8)).getFirst().value()).isEqualTo(bytes);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", "{\"row\":\"a\",\"value\":\"b\"} 12"})
    void aLineThatEndsInANumberIsTheBadOne(String bad) throws IOException {
        byte[] file = (bad + "\n{\"row\":\"a\",\"value\":\"b\"}\n").getBytes(ISO_8859_1);
        try (JsonLinesReader reader = new JsonLinesReader(new ByteArrayInputStream(file))) {
            assertThatThrownBy(reader::next).hasMessageContaining("one object a line");
            assertThat(reader.line()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"row":"a"}                                  | "value" is missing
            {"value":"a"}                                | "row" is missing
            {"row":"a","value":1.10}                     | "value" must be a string
            {"row":"a","value":null}                     | "value" must be a string
            {"row":"a","col":"b","value":"c"}            | unknown field "col"
            {"row":"a","rowBase64":"YQ==","value":"c"}   | the row is given twice
            {"row":"a","valueBase64":"?"}                | "valueBase64" is not base64
            {"row":"a","valueBase64":"YW Jj"}            | "valueBase64" is not base64
            {"row":"a","valueBase64":"MTIzNDU2Nz"}       | "valueBase64" is cut short
            {"row":"a","valueBase64":"MTIzNDU2Nw"}       | "valueBase64" is cut short
            {"row":"a","valueBase64":"YWJjZ"}            | "valueBase64" is not base64
            {"row":"a","valueBase64":"YQ==YQ=="}         | "valueBase64" is not base64
            {"row":"a","value":"\\ud800"}                | surrogate
            {"row":"Zürich in Latin-1","value":""}       | Invalid UTF-8
            {"row":"a","value":"cut short                | not valid JSON
            {"row":"a","value":"b"                       | not valid JSON
            [{"row":"a","value":"b"}]                    | one object a line
            {"row":"a","value":"b"},                     | not valid JSON
            {"row":"a","value":"cut"} off"}              | not valid JSON
            {"row":"a","value":""}{"row":"b","value":""} | one object a line
            {"row":"Áª","value":"an overlong j"}         | Invalid UTF-8
            row,value                                    | not valid JSON
            """)
    void aBadLineIsNamedByItsNumber(String bad, String cause) throws IOException {
        String good = "{\"row\":\"a\",\"value\":\"b\"}\r\n";
        byte[] file = (good + "\r\n" + bad + "\r\n" + good).getBytes(ISO_8859_1);
        try (JsonLinesReader reader = new JsonLinesReader(new ByteArrayInputStream(file))) {
            assertThat(reader.next()).isNotNull();
            assertThatThrownBy(reader::next)
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining(cause);
            assertThat(reader.line()).isEqualTo(3);
        }
    }

    @Test
    void aFileInUtf16IsRefusedByName() {
        assertThatThrownBy(() -> read(("\uFEFF" + CLEAN).getBytes(StandardCharsets.UTF_16LE)))
                .hasMessageContaining("UTF-8");
    }

    @Test
    void inputAtHandReadsAsAStreamDoes() throws IOException {
        byte[] clean = ("\uFEFF" + CLEAN + "\r\n\uFEFF\uFEFF" + CLEAN).getBytes(StandardCharsets.UTF_8);
        Random random = new Random(1);
        for (int i = 0; i < 5000; i++) {
            byte[] file = Arrays.copyOf(clean, i % 2 == 0 ? clean.length : 1 + random.nextInt(clean.length));
            int at = random.nextInt(file.length);
            file[at] = i % 3 == 0 ? (byte) random.nextInt() : clean[random.nextInt(clean.length)];
            assertThat(outcome(new JsonLinesReader(ByteBuffer.wrap(file), Table.DEFAULT, () -> {})))
                    .isEqualTo(outcome(new JsonLinesReader(new ByteArrayInputStream(file))));
        }
    }

    private static String outcome(JsonLinesReader reader) throws IOException {
        StringBuilder seen = new StringBuilder();
        try {
            for (Cell cell; (cell = reader.next()) != null; ) {
                seen.append(reader.line()).append(cell.key()).append(Arrays.toString(cell.value()));
            }
            return seen + " " + reader.lineBreaks();
        } catch (BadInputException e) {
            return seen + " " + reader.line() + " " + e.getMessage();
        }
    }

    private static List<Cell> read(byte[] file) throws IOException {
        List<Cell> cells = new ArrayList<>();
        try (JsonLinesReader reader = new JsonLinesReader(new ByteArrayInputStream(file))) {
            for (Cell cell; (cell = reader.next()) != null; ) {
                cells.add(cell);
            }
        }
        return cells;
    }

    private static byte[] write(List<Cell> cells) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (JsonLinesWriter writer = new JsonLinesWriter(out)) {
            for (Cell cell : cells) {
                writer.write(cell.key(), cell.value());
            }
        }
        return out.toByteArray();
    }
}
