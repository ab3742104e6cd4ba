package io.lhstore.bench.chaos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Flips one bit in each of some files of a data folder, whose layout is in docs/internals/disk-format.md. */
final class FlippedBits {
    private static final int BLOCK = 4096;

    /** A frame's first two blocks each begin with a header. The parity follows the one, and the payload the other. */
    private static final int FLIPPED_BYTES = 128;

    private static final int MOST_FILES = 3;

    private final Random random;
    private final Journal journal;

    FlippedBits(Random random, Journal journal) {
        this.random = random;
        this.journal = journal;
    }

    /** The node may be running. */
    void inRows(Path data) {
        List<Path> loops = loops(data);
        Patience.await(
                "a table in " + data,
                () -> loops.stream().allMatch(loop -> tables(loop).isEmpty()) ? "none is written yet" : null);
        for (Path current : loops) {
            flipSome(tables(current));
            flipSome(list(current.resolve("values"), ".values"));
        }
    }

    /** The folder that each loop works in. */
    private static List<Path> loops(Path data) {
        return Stream.iterate(0, loop -> loop + 1)
                .map(loop -> (loop == 0 ? data : data.resolve("loop-" + loop)).resolve("current"))
                .takeWhile(Files::exists)
                .toList();
    }

    private static List<Path> tables(Path current) {
        // Other tables are unfinished, or hold the node's own state and are yet to get their parity.
        return list(current.resolve("rows"), ".sst").stream()
                .filter(table -> Files.exists(current.resolve("state_parities", table.getFileName() + ".parity"))
                        || Stream.of("default", "notes").anyMatch(text(table)::contains))
                .toList();
    }

    /** The node must be down, since only a start reads its log. */
    void inLogs(Path data) {
        loops(data).forEach(this::inLog);
    }

    private void inLog(Path current) {
        List<Path> files = new ArrayList<>(list(current.resolve("log"), ".segment"));
        files.add(current.resolve("LOG_END"));
        String salt = text(files.getLast()).substring(0, Long.BYTES);
        for (Path file : files) {
            String bytes = text(file);
            for (int at = 0; at < bytes.length(); at += BLOCK) {
                if (bytes.startsWith(salt, at) && random.nextInt(10) == 0) {
                    flip(file, at + random.nextInt(2) * BLOCK + random.nextInt(FLIPPED_BYTES), "bits flipped in logs");
                }
            }
        }
    }

    private void flipSome(List<Path> files) {
        random.ints(files.isEmpty() ? 0 : MOST_FILES, 0, Math.max(1, files.size()))
                .distinct()
                .mapToObj(files::get)
                .forEach(file -> {
                    long at = random.nextLong(Math.max(1, file.toFile().length()));
                    if (flip(file, at, "bits flipped in rows")) {
                        journal.say("  a bit of byte " + at + " in " + file);
                    }
                });
    }

    private boolean flip(Path file, long at, String counter) {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            ByteBuffer one = ByteBuffer.allocate(1);
            if (channel.read(one, at) < 1) {
                return false;
            }
            channel.write(
                    one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(Byte.SIZE))))
                            .flip(),
                    at);
            journal.count(counter);
            return true;
        } catch (NoSuchFileException replacedMeanwhile) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Path> list(Path folder, String suffix) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String text(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (NoSuchFileException replacedMeanwhile) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
