package io.lhstore.storage.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lhstore.core.testing.KnownIssue;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class FreedFilesTest {
    @KnownIssue("what would end the node")
    void aFileThatIsGoneIsFreedAlready(@TempDir Path folder) {
        FreedFiles freed = new FreedFiles();

        Throwable failure = catchThrowable(() -> {
            freed.add(folder.resolve("1.values"));
            freed.trim(Long.MAX_VALUE);
        });

        assertThat(failure).as("what would end the node").isNull();
    }
}
