package io.lhstore.server;

import io.lhstore.core.io.DamagedException;
import io.lhstore.core.node.MisconfiguredException;
import io.lhstore.protocol.table.Loops;
import io.lhstore.storage.DataFolder;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.UnusableFolderException;
import io.lhstore.storage.rocks.NativeLibrary;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** A node's folder is that of its first loop, and holds one for each other loop. Those say how many it has. */
record LoopFolders(Path root) {
    Path of(int loop) {
        return loop == 0 ? root : root.resolve("loop-" + loop);
    }

    /** 0 if no node has run on it. */
    int count() {
        return IntStream.range(0, Loops.MOST)
                .filter(loop -> loop == 0 ? DataFolder.wasUsed(root) : Files.exists(of(loop)))
                .map(loop -> loop + 1)
                .max()
                .orElse(0);
    }

    /** That of the loop whose contents are damaged. The damage is thrown if it is in none. */
    Path with(DamagedException damage) throws IOException {
        for (int loop = 0; loop < Loops.MOST; loop++) {
            if (DataFolder.has(of(loop), damage)) {
                return of(loop);
            }
        }
        throw damage;
    }

    /** The first loop's must be opened first, since it holds the whole against other processes. */
    DataFolder open(int loop, int loops, long memoryBytes, long reserveBytes) {
        try {
            DataFolder folder = DataFolder.open(of(loop), memoryBytes / loops, reserveBytes, loops);
            // Netty and zstd unpack their libraries for a moment too. Netty would go on without epoll if that failed.
            String libraries = NativeLibrary.folderForLibraries(root).toString();
            System.getProperties().putIfAbsent("io.netty.native.workdir", libraries);
            System.getProperties().putIfAbsent("ZstdTempFolder", libraries);
            return folder;
        } catch (IOException e) {
            throw unusable(e);
        }
    }

    /** In one step, so that a start which is cut short leaves the number as it was, or as it was meant to be. */
    void growTo(int loops) {
        try {
            Disk.createFolder(of(loops - 1));
        } catch (IOException e) {
            throw unusable(e);
        }
    }

    private static RuntimeException unusable(IOException e) {
        String message = e instanceof UnusableFolderException
                ? String.valueOf(e.getMessage())
                : "cannot use the data folder: " + (e instanceof FileSystemException ? e : e.getMessage());
        return e instanceof UnusableFolderException || e instanceof AccessDeniedException
                ? new MisconfiguredException(message)
                : new CannotStartYetException(message, e);
    }
}
