package io.lhstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.lhstore.core.io.DamagedException;
import io.lhstore.storage.log.LogEnd;
import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.UnusableFolderException;
import io.lhstore.storage.parity.Parity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The file that names a folder's format and its log's salt. An older lhstore stops at a version that it does not know. */
record FormatFile(int version, long salt) {
    static final String NAME = "FORMAT";
    static final int VERSION = 8;

    /** With it, a later format's file differs in more than one byte, and so can be told from damage. */
    private static final int FIRST_WITH_CHECKSUM = 6;

    private static final Pattern ANY = Pattern.compile("lhstore data format (\\d{1,9})\n");
    private static final Pattern SALT = Pattern.compile("salt (\\p{XDigit}{16}) \\1\n");

    /** What was written, even if one byte is wrong by now, and any others are zeros or cut off. */
    static FormatFile read(Path folder) throws IOException {
        Path file = folder.resolve(NAME);
        if (!Disk.exists(file)) {
            throw new DamagedException(file.toString(), "is missing");
        }
        String found = textIn(folder);
        Matcher salt = SALT.matcher(found);
        LongStream salts = salt.find()
                ? LongStream.of(HexFormat.fromHexDigitsToLong(salt.group(1)))
                : LogEnd.saltOf(folder.resolve(DataFolder.LOG_END)).stream();
        Optional<FormatFile> nearest = salts.boxed()
                .flatMap(known -> IntStream.rangeClosed(1, VERSION).mapToObj(version -> new FormatFile(version, known)))
                .filter(format -> format.wrongBytesIn(found) <= 1)
                .min(Comparator.<FormatFile>comparingLong(format -> format.wrongBytesIn(found))
                        .thenComparingInt(format -> -format.version));
        if (nearest.isPresent()) {
            return nearest.get();
        }
        Matcher format = ANY.matcher(found);
        throw new UnusableFolderException(
                format.lookingAt() && Integer.parseInt(format.group(1)) > VERSION
                        ? folder.getParent() + " has data format " + format.group(1) + ", and this lhstore reads up to "
                                + VERSION + ". The data was kept: run a newer lhstore."
                        : file + " has contents that this lhstore does not know. The data was kept.",
                null);
    }

    private long wrongBytesIn(String found) {
        String text = text();
        return IntStream.range(0, found.length())
                .filter(at -> found.charAt(at) != 0 && (at >= text.length() || found.charAt(at) != text.charAt(at)))
                .count();
    }

    private static String textIn(Path folder) throws IOException {
        return new String(BadSectors.readAll(folder.resolve(NAME)), ISO_8859_1);
    }

    String text() {
        HexFormat hex = HexFormat.of();
        String text = "lhstore data format " + version + "\nsalt " + hex.toHexDigits(salt) + " " + hex.toHexDigits(salt)
                + "\n";
        return version < FIRST_WITH_CHECKSUM
                ? text
                : text + "checksum " + hex.toHexDigits(Parity.checksum(ISO_8859_1.encode(text))) + "\n";
    }

    /** In one step, and durably, unless the file says just this. */
    void write(Path folder) throws IOException {
        if (Disk.exists(folder.resolve(NAME)) && textIn(folder).equals(text())) {
            return;
        }
        Path next = folder.resolve(NAME + ".new");
        Files.writeString(next, text());
        Disk.sync(next);
        Files.move(next, folder.resolve(NAME), ATOMIC_MOVE);
        Disk.sync(folder);
    }
}
