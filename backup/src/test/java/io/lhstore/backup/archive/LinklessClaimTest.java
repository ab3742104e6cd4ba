package io.lhstore.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinklessClaimTest {
    private static final int RIVALS = 4;

    @TempDir
    Path folder;

    @Test
    void aWinnerThatIsSlowToPublishStaysTheWinner() throws IOException {
        assertThat(claim("plan", "first")).isTrue();
        // As it was between the winner's two steps.
        Files.delete(folder.resolve("plan"));

        assertThat(claim("plan", "second")).isFalse();
        assertThat(folder.resolve("plan")).hasContent("first");

        FolderArchive archive = new FolderArchive(folder);
        archive.finish();
        assertThat(archive.list()).containsExactly("plan");
        assertThat(claim("plan", "third")).isFalse();
        assertThat(folder.resolve("plan")).hasContent("first");
    }

    @Test
    void ofThoseWhoRaceExactlyOneWins() throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(RIVALS)) {
            for (int round = 0; round < 20; round++) {
                String name = "plan" + round;
                CyclicBarrier start = new CyclicBarrier(RIVALS);
                List<Future<String>> ends = new ArrayList<>();
                for (int rival = 0; rival < RIVALS; rival++) {
                    String content = "rival" + rival;
                    ends.add(threads.submit(() -> {
                        start.await();
                        return claim(name, content) ? content : "";
                    }));
                }
                StringBuilder winners = new StringBuilder();
                for (Future<String> end : ends) {
                    winners.append(end.get());
                }
                assertThat(folder.resolve(name)).hasContent(winners.toString());
            }
        }
    }

    private boolean claim(String name, String content) throws IOException {
        try {
            LinklessClaim.publish(
                    Files.writeString(folder.resolve(name + content + Durable.PARTIAL), content), folder.resolve(name));
            return true;
        } catch (FileAlreadyExistsException e) {
            return false;
        }
    }
}
