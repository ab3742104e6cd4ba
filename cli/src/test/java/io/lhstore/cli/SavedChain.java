package io.lhstore.cli;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Writes an archive for {@link SavedStoreTest}: a chain of three backups that ends at {@link SavedStore#contents}. */
final class SavedChain {
    static final List<String> LINKS = List.of("full", "middle", "backup");

    private SavedChain() {}

    /** Takes the archive to write. Run it in an empty folder. */
    public static void main(String[] arguments) throws IOException {
        try (LocalCluster cluster = LocalCluster.at(Path.of("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(3));
                Store store = cluster.builder().connect()) {
            Backups backups = store.admin().backups();
            for (int link = 0; link < LINKS.size(); link++) {
                write(store, link);
                backups.save(url(link));
                backups = backups.since(url(link));
            }
        }
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", true))) {
            for (String link : LINKS) {
                SavedStore.copyTree(Path.of(link), zip.getPath(link));
            }
        }
    }

    /** Each key gets its value in one of the links. Before that, it has a wrong one or is deleted. */
    static void write(Store store, int link) {
        if (link == LINKS.size() - 1) {
            store.observers().define("links");
            store.observers().define("score");
        }
        store.transact(tx -> {
            SavedStore.contents().forEach((key, value) -> {
                int due = Math.floorMod(key.toString().hashCode(), LINKS.size());
                if (link == due) {
                    tx.put(key, value);
                } else if (link == 0) {
                    tx.put(key, new byte[1]);
                } else if (link < due) {
                    tx.delete(key);
                }
            });
            tx.delete(Key.of("gone" + link));
            for (int later = link + 1; later < LINKS.size(); later++) {
                tx.put(Key.of("gone" + later), new byte[1]);
            }
            if (link == LINKS.size() - 1) {
                tx.trigger("score", Key.of("a"));
            }
            return null;
        });
    }

    private static String url(int link) {
        return "file://" + Path.of(LINKS.get(link)).toAbsolutePath();
    }
}
