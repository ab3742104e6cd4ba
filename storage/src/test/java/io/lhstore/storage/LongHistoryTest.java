package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Range;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongHistoryTest {
    private static final int VERSIONS = 70_000;

    @Test
    void aHistoryThatIsLargerThanTheHeapIsExported(@TempDir Path path) throws Exception {
        Process exporter = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx48m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Exporter.class.getName(),
                        path.toString())
                .redirectErrorStream(true)
                .start();
        assertThat(exporter.inputReader().lines()).contains("exported " + VERSIONS);
        assertThat(exporter.waitFor()).isZero();
    }

    static final class Exporter {
        public static void main(String[] arguments) throws IOException {
            try (DataFolder folder = DataFolder.open(Path.of(arguments[0]), TestFolder.MEMORY_BYTES, 0)) {
                for (int i = 1; i <= VERSIONS; i++) {
                    folder.rows().write(i, List.of(numbered(i)));
                }
                Rows.Export export = folder.rows().export(Range.ALL);
                int count = 0;
                for (List<RowChange> part = export.next(1 << 20); !part.isEmpty(); part = export.next(1 << 20)) {
                    for (RowChange change : part) {
                        assertThat(change).isEqualTo(numbered(++count));
                    }
                }
                System.out.println("exported " + count);
            }
        }

        private static RowChange numbered(int i) {
            return version(key("hot", ""), 10L * i, i + "v".repeat(950));
        }
    }
}
