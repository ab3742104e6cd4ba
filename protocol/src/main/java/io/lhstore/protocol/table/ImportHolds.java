package io.lhstore.protocol.table;

import io.lhstore.protocol.TableIds;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * The names of the holds by which imports beside live writes keep deletions by prefix out of their tables. A sweep spares
 * what is written after it began, and so would spare the keys of an import that has not heard of it.
 */
@NullMarked
public final class ImportHolds {
    private static final String START = "import:";

    private ImportHolds() {}

    /** How the names of that table's begin. */
    public static String prefix(long table) {
        return START + TableIds.text(table) + ":";
    }

    /** The {@link #prefix} that the name begins with, or null if it is no import's. */
    public static @Nullable String prefixOf(String hold) {
        int colon = hold.startsWith(START) ? hold.indexOf(':', START.length()) : -1;
        return colon < 0 ? null : hold.substring(0, colon + 1);
    }
}
