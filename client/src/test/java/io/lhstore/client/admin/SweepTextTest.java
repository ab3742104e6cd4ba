package io.lhstore.client.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweepTextTest {
    @ParameterizedTest
    @ValueSource(strings = {"plain text", "content$old", "a`true`b", "it's \"so\"", "back\\\\slash", "ü\t$ü"})
    void aShellReadsAPrintedCommandAsItWasMeant(String prefix) throws IOException {
        Sweep.Task task = Sweep.Task.expire("a$b", Duration.ofDays(1)).columnPrefix(prefix);
        Process shell = new ProcessBuilder("bash").start();
        try (var in = shell.getOutputStream()) {
            in.write(("printf '%s\\n' " + task).getBytes(UTF_8));
        }

        assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8).lines())
                .containsExactly("expire", "set", "a$b", "--after", "1d", "--column-prefix", prefix);
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, -1})
    void aShellRunsNothingOfACommandWhosePrefixIsNoArgument(byte last) throws IOException, InterruptedException {
        Sweep.Task task = Sweep.Task.delete().rowPrefix(new byte[] {'a', last});
        Process shell = new ProcessBuilder("bash", "-c", "echo " + task).start();

        assertThat(shell.getInputStream()).isEmpty();
        assertThat(shell.waitFor()).isNotZero();
    }
}
