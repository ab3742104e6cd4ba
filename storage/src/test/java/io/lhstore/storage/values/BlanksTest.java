package io.lhstore.storage.values;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.protocol.Range;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlanksTest {
    /** Only a writer that has begun to wait learns that the node is closing. */
    @Test
    void writingOverWaitsForRoom(@TempDir Path folder) throws IOException {
        ValueFile file = new ValueFile(1, Range.ALL, new OpenFiles().new Handle(Path.of("/dev/full")));
        Blanks blanks = new Blanks(1);
        blanks.add(0, 2000);
        Disk disk = new Disk(folder);
        disk.stopWaiting();
        assertThatThrownBy(() -> blanks.writeInto(file, disk, () -> {}))
                .hasMessage("The disk of " + folder + " is full");
        file.handle.closeForGood();
    }
}
