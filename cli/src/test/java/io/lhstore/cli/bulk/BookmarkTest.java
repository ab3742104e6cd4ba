package io.lhstore.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.cli.text.Cell;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookmarkTest {
    @Test
    void aFinishedImportLeavesNoneThoughASaveFailed(@TempDir Path home) throws IOException {
        Path folder = home.resolve("imports");
        Cell first = new Cell(Key.of("a"), new byte[1]);
        List<String> said = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.at(home.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            Bookmark bookmark = new Bookmark(store, folder, "1/1", null, false, said::add);
            bookmark.advance(bookmark.pass(first, 1));
            bookmark.save();
            Path away = Files.move(folder, home.resolve("away"));
            Files.createFile(folder);
            bookmark.save();
            Files.delete(folder);
            Files.move(away, folder);
            assertThat(said).singleElement().asString().contains("can't be written");

            bookmark.discard();

            assertThat(new Bookmark(store, folder, "1/1", null, true, said::add).pass(first, 1))
                    .as("the place of a line that is not skipped")
                    .isNotNull();
        }
    }
}
