package io.lhstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.lhstore.core.io.DamagedException;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.UnusableFolderException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file that names a folder's format and its log's salt. An older lhstore stops at a version that it does not know. */
record FormatFile(int version, long salt) {
    static final String NAME = "FORMAT";
    static final int VERSION = 6;

    private static final Pattern ANY = Pattern.compile("lhstore data format (\\d{1,9})\n(.*)", Pattern.DOTALL);
    private static final Pattern SALT = Pattern.compile("salt (\\p{XDigit}{16}) \\1\n");

    static FormatFile read(Path folder) throws IOException {
        Path file = folder.resolve(NAME);
        if (!Disk.exists(file)) {
            throw new DamagedException(file + " is missing", null);
        }
        Matcher format = ANY.matcher(Files.readString(file, ISO_8859_1));
        if (format.matches()) {
            int version = Integer.parseInt(format.group(1));
            if (version > VERSION) {
                throw new UnusableFolderException(
                        folder.getParent() + " has data format " + version + ", and this lhstore reads up to " + VERSION
                                + ". The data was kept: run a newer lhstore.",
                        null);
            }
            Matcher salt = SALT.matcher(format.group(2));
            if (salt.matches()) {
                return new FormatFile(version, HexFormat.fromHexDigitsToLong(salt.group(1)));
            }
        }
        throw new UnusableFolderException(
                file + " has contents that this lhstore does not know. The data was kept.", null);
    }

    /** In one step, and durably. */
    void write(Path folder) throws IOException {
        Path next = folder.resolve(NAME + ".new");
        String hex = HexFormat.of().toHexDigits(salt);
        Files.writeString(next, "lhstore data format " + version + "\nsalt " + hex + " " + hex + "\n");
        Disk.sync(next);
        Files.move(next, folder.resolve(NAME), ATOMIC_MOVE);
        Disk.sync(folder);
    }
}
