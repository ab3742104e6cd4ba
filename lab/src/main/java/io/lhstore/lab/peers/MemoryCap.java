package io.lhstore.lab.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A cgroup that holds all of a deployment's processes, and so their share of the page cache. It needs root. */
final class MemoryCap {
    private final Path group;

    MemoryCap(Path parent) throws IOException {
        group = Files.createTempDirectory(parent, "lhstore-compare");
    }

    /** What to put before a command, so that it runs in the group. */
    List<String> prefix() {
        return List.of("sh", "-c", "echo $$ >\"$0/cgroup.procs\" && exec \"$@\"", group.toString());
    }

    void limitTo(long mebibytes) throws IOException {
        Path version2 = group.resolve("memory.max");
        Files.writeString(
                Files.exists(version2) ? version2 : group.resolve("memory.limit_in_bytes"), "" + (mebibytes << 20));
    }

    /** Once its processes have ended. */
    void remove() {
        if (!group.toFile().delete()) {
            IO.println("cannot remove the cgroup " + group);
        }
    }
}
