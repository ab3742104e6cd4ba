package io.lhstore.storage.kept;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file of {@link KeptChunks} for each copy. Its name says which, once it is whole. */
public final class KeptFiles implements KeptRows {
    private static final Logger LOG = LoggerFactory.getLogger(KeptFiles.class);
    private static final Pattern NAME = Pattern.compile("(\\p{XDigit}{16})-".repeat(3) + "(\\p{XDigit}{16})\\.rows");

    private final Path folder;

    /** Deletes what an earlier run has left unfinished. The folder is made when it is first needed. */
    public KeptFiles(Path folder) throws IOException {
        this.folder = folder;
        for (Path file : files()) {
            if (file.toString().endsWith(".new")) {
                Files.delete(file);
            }
        }
    }

    /** Null unless the file has a copy's name. */
    public static @Nullable Copy copyIn(Path file) {
        Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
        IntToLongFunction part = group -> Long.parseUnsignedLong(name.group(group), 16);
        return name.matches()
                ? new Copy(
                        part.applyAsLong(1), new Range(part.applyAsLong(2), part.applyAsLong(3)), part.applyAsLong(4))
                : null;
    }

    private List<Path> files() throws IOException {
        return Disk.exists(folder) ? Disk.list(folder) : List.of();
    }

    @Override
    public List<Copy> list() {
        try {
            return files().stream()
                    .map(KeptFiles::copyIn)
                    .filter(Objects::nonNull)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean append(Copy copy, List<RowChange> chunk) {
        try {
            Disk.createFolder(folder);
            try (FileChannel file = FileChannel.open(unfinished(copy), CREATE, WRITE)) {
                Disk.write(file, file.size(), KeptChunks.frame(chunk));
            }
            if (chunk.isEmpty()) {
                Disk.sync(unfinished(copy));
                Files.move(unfinished(copy), finished(copy), ATOMIC_MOVE);
                Disk.sync(folder);
            }
            return true;
        } catch (IOException e) {
            LOG.warn("cannot keep the old rows of a replica that needs a snapshot: {}", e.toString());
            return false;
        }
    }

    @Override
    public Rows.Export read(Copy copy, Span span) {
        return new KeptChunks(finished(copy), span);
    }

    @Override
    public void remove(Copy copy) {
        try {
            if (Files.deleteIfExists(unfinished(copy)) || Files.deleteIfExists(finished(copy))) {
                Disk.sync(folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path unfinished(Copy copy) {
        return folder.resolve(copy.number() + ".new");
    }

    private Path finished(Copy copy) {
        return folder.resolve("%016x-%016x-%016x-%016x.rows"
                .formatted(copy.number(), copy.range().first(), copy.range().last(), copy.applied()));
    }
}
