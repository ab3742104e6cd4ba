package io.lhstore.storage.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareFilesTest {
    @Test
    void givesBackExactlyWhatIsAskedWhateverTheFilesSizes(@TempDir Path folder) throws IOException {
        var spares = new SpareFiles();
        spares.add(Files.write(folder.resolve("small"), new byte[100]));
        spares.add(Files.write(folder.resolve("large"), new byte[5000]));

        spares.trim(-1);
        assertThat(spares.bytes()).isEqualTo(5100);
        spares.trim(1100);
        assertThat(spares.bytes()).isEqualTo(4000);
        assertThat(folder.resolve("small")).doesNotExist();
        assertThat(spares.take()).hasSize(4000);
    }
}
