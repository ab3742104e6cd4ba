package io.lhstore.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a process that ends in the middle of a file does with it. */
class UnfinishedFileTest {
    @TempDir
    Path folder;

    /** Its thread may still finish the file, and would take one that has vanished for a folder that it can't see. */
    @Test
    void aNodeLeavesIt() throws IOException, InterruptedException {
        exitWhileWriting("node");
        assertThat(folder).isDirectoryContaining("glob:**" + Durable.PARTIAL);
    }

    @Test
    void aCommandDeletesIt() throws IOException, InterruptedException {
        exitWhileWriting("command");
        assertThat(folder).isEmptyDirectory();
    }

    private void exitWhileWriting(String who) throws IOException, InterruptedException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        String classes = System.getProperty("java.class.path");
        Process process =
                new ProcessBuilder(java, "-cp", classes, Exiting.class.getName(), who, folder.toString()).start();
        assertThat(process.waitFor()).isEqualTo(7);
    }

    static final class Exiting {
        public static void main(String[] arguments) throws IOException {
            Path folder = Path.of(arguments[1]);
            Durable.Content exit = _ -> System.exit(7);
            if (arguments[0].equals("node")) {
                new FolderArchive(folder).write("file", exit);
            } else {
                Durable.write(folder.resolve("file"), exit);
            }
        }
    }
}
