package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lhstore.server.os.HeapPages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Pins where {@link HeapPages} finds the heap of a JVM that has a node's options. */
@Timeout(180)
class HeapPagesTest {
    private static final MemoryBudget BUDGET = new MemoryBudget(2L << 30);

    @Test
    void aHeapBecomesResidentOnceItIsInUseAndKeepsItsContents() throws Exception {
        int[] kernel = Arrays.stream(System.getProperty("os.version").split("\\D+"))
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
        assumeTrue(Arrays.compare(kernel, new int[] {5, 14}) >= 0, "Linux 5.14 or later");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(NodeJvm.options(BUDGET, List.of()));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Child.class.getName()));
        Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);
        assertThat(child.waitFor()).as(output).isZero();
    }

    static final class Child {
        private Child() {}

        public static void main(String[] arguments) {
            HeapPages.touchOnceInUse();
            await().during(Duration.ofSeconds(1))
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> residentBytes() < BUDGET.heapBytes() / 2);
            byte[] held = noise();
            await().atMost(Duration.ofMinutes(1)).until(() -> residentBytes() > BUDGET.heapBytes());
            assertThat(Arrays.mismatch(held, noise())).isEqualTo(-1);
        }

        private static byte[] noise() {
            byte[] bytes = new byte[(int) (BUDGET.heapBytes() / 6)];
            new SplittableRandom(1).nextBytes(bytes);
            return bytes;
        }

        private static long residentBytes() throws IOException {
            String status = Files.readString(Path.of("/proc/self/status"));
            return Long.parseLong(status.replaceFirst("(?s).*RssAnon:\\s*(\\d+).*", "$1")) << 10;
        }
    }
}
