package io.lhstore.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.Disk;
import io.lhstore.storage.rocks.NativeLibrary;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that gives up some of its space each time the node has to start on a full disk: starting writes a little. */
final class Ballast {
    private static final long MAX_BYTES = 48 << 20;
    private static final int STARTS = 12;

    private Ballast() {}

    /** Shrinks the file if the disk is full, and makes it whole if there is room. */
    static void adjust(Path file, long memoryBytes, Disk disk) throws IOException {
        long whole = Math.min(memoryBytes / 8, MAX_BYTES);
        long size = Files.exists(file) ? Files.size(file) : 0;
        long lacking = whole / STARTS + NativeLibrary.bytesLacking() - disk.freeBytes();
        if (lacking > 0 && size > 0) {
            try (FileChannel channel = FileChannel.open(file, WRITE)) {
                channel.truncate(Math.max(0, size - lacking)).force(true);
            }
        } else if (size < whole && disk.freeBytes() > 4 * MAX_BYTES) {
            try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
                Disk.writeNoise(channel, size, whole);
            }
        }
    }
}
