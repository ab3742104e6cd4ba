package io.lhstore.backup.points;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Durable;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Files by their URLs. Anything may happen before each step, which is one file's change or one look. */
public record MemoryArchive(NavigableMap<String, byte[]> files, String url, Step before, IntPredicate fits)
        implements Archive {
    public interface Step {
        void comes(boolean changes) throws IOException;
    }

    public MemoryArchive(NavigableMap<String, byte[]> files, String url, Step before) {
        this(files, url, before, _ -> true);
    }

    Archive at(String other) {
        return new MemoryArchive(files, other, before, fits);
    }

    private void beforeAdding(int bytes) throws IOException {
        before.comes(true);
        if (!fits.test(bytes)) {
            throw new IOException("No space left on device");
        }
    }

    @Override
    public Archive child(String name) {
        return at(url + "/" + name);
    }

    @Override
    public Set<String> list() throws IOException {
        before.comes(false);
        return files.subMap(url + "/", url + "0").keySet().stream()
                .map(name -> name.substring(url.length() + 1))
                .collect(Collectors.toSet());
    }

    @Override
    public InputStream read(String name) throws IOException {
        before.comes(false);
        byte[] bytes = files.get(url + "/" + name);
        if (bytes == null) {
            throw new NoSuchFileException(url + "/" + name);
        }
        return new ByteArrayInputStream(bytes);
    }

    @Override
    public void write(String name, Durable.Content content) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        content.writeTo(bytes);
        beforeAdding(bytes.size());
        files.put(url + "/" + name, bytes.toByteArray());
    }

    @Override
    public boolean claim(String name, byte[] content) throws IOException {
        beforeAdding(content.length);
        return files.putIfAbsent(url + "/" + name, content) == null;
    }

    @Override
    public void delete(String name) throws IOException {
        before.comes(true);
        files.remove(url + "/" + name);
    }

    @Override
    public void erase() throws IOException {
        for (String name : list()) {
            delete(name);
        }
    }
}
