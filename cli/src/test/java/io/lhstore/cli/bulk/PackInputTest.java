package io.lhstore.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.backup.archive.FolderArchive;
import io.lhstore.backup.pack.Pack;
import io.lhstore.backup.pack.Sorter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackInputTest {
    private static final int LINES = 8000;
    private static final String FIRST = lines("first");
    private static final String SECOND = lines("second");
    private static final String LAST = "{\"row\":\"last\",\"value\":\"\"}";

    @TempDir
    Path folder;

    @Test
    void itGoesOnAfterAMendedLineAndRefusesAnyOtherInput() throws IOException {
        for (int tries = 0; tries < 2; tries++) {
            assertThatThrownBy(() -> sort(FIRST, SECOND + "{\"row\":1}"))
                    .hasMessageStartingWith("line 8001: \"row\" must be a string")
                    .hasMessageContaining("file 2");
        }
        assertDiffers(FIRST.replace("first7\"", "first8\""), SECOND + LAST);
        assertDiffers(FIRST, SECOND.replace("second7\"", "second8\"") + LAST);
        assertDiffers(FIRST, "");
        assertDiffers(FIRST);

        assertThat(sort(FIRST, SECOND + LAST)).isBetween(1L, LINES / 2L);
        assertThat(sort(FIRST, SECOND + LAST)).isZero();
        assertDiffers(FIRST, SECOND + LAST + "\n" + LAST);
        assertDiffers(FIRST, SECOND + LAST, LAST);
        assertThat(open().merge(_ -> {}).contents().keys()).isEqualTo(2 * LINES + 1);
    }

    private void assertDiffers(String... files) {
        assertThatThrownBy(() -> sort(files)).hasMessageContaining("other input");
    }

    private static String lines(String name) {
        return IntStream.range(0, LINES)
                .mapToObj(i -> "{\"row\":\"%s%d\",\"value\":\"%s\"}\r\n".formatted(name, i, "é".repeat(40)))
                .collect(Collectors.joining());
    }

    private Pack open() throws IOException {
        return Pack.open(new FolderArchive(folder), 1, 1, 1 << 20);
    }

    /** Returns how many keys it had to parse. */
    private long sort(String... files) throws IOException {
        Progress progress = new Progress(new PrintStream(OutputStream.nullOutputStream()), "");
        try (Sorter sorter = open().sorter("default")) {
            PackInput input = new PackInput(sorter, progress);
            for (int i = 0; i < files.length; i++) {
                input.read("file " + (i + 1), new ByteArrayInputStream(files[i].getBytes(UTF_8)));
            }
            input.end();
        }
        return progress.keys();
    }
}
