package io.lhstore.protocol;

import com.google.protobuf.ByteString;

/**
 * A notification that came back with a survivor or a backup may have had its run in the history that was lost. It is
 * <em>parked</em> until an operator decides: it belongs to an observer that no worker runs, whose name no user can define.
 * So it is counted, split, backed up and copied to a standby as any other.
 */
public final class Parked {
    public static final int LEVEL = 7;

    private static final String SUFFIX = " (parked)";

    private Parked() {}

    /** The observer that has that one's parked notifications. */
    public static String nameFor(String observer) {
        return observer + SUFFIX;
    }

    public static boolean isName(String name) {
        return name.endsWith(SUFFIX);
    }

    /** Undoes {@link #nameFor}, and leaves any other name as it is. */
    public static String origin(String name) {
        return isName(name) ? name.substring(0, name.length() - SUFFIX.length()) : name;
    }

    public static ByteString notice(ByteString notice) {
        return Notices.notice(nameFor(Notices.observer(notice)), Notices.subject(notice));
    }
}
