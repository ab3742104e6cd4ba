package io.lhstore.client.admin;

import io.lhstore.protocol.wire.Parameters;
import java.util.Locale;

/** How clients compress the large values that they write. They read either kind, whichever the cluster has. */
public enum Compression {
    /** Every release reads it. */
    LZ4,

    /** Web pages take 0.6 times the space. Backups are compressed too. Releases before 0.7.0 can read neither. */
    ZSTD;

    static Compression of(Parameters parameters) {
        return parameters.getZstd() ? ZSTD : LZ4;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
