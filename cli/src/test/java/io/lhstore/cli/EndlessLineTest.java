package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class EndlessLineTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"txn | put row a", "import - | {\"value\":\"", "import - | {\"valueBase64\":\""})
    void itIsRefusedInOneLineWithinASmallHeap(String command, String start) throws Exception {
        ProcessBuilder builder = new Cli(folder, "127.0.0.1:1").process(List.of(command.split(" ")));
        builder.command().replaceAll(word -> word.startsWith("-Xmx") ? "-Xmx256m" : word);
        Process process = builder.start();
        byte[] megabyte = "a".repeat(1 << 20).getBytes(UTF_8);
        int written = 0;
        try (OutputStream in = process.getOutputStream()) {
            in.write(start.getBytes(UTF_8));
            for (; written < 600; written++) {
                in.write(megabyte);
            }
        } catch (IOException hungUp) {
            assertThat(written).isLessThan(50);
        }
        String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
        new Cli.Result(process.waitFor(), "", error).fails(2, "line 1", "too long");
    }
}
