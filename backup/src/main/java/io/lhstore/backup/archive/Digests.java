package io.lhstore.backup.archive;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The checksums of files and uploads. */
public final class Digests {
    private Digests() {}

    public static MessageDigest of(String algorithm) {
        try {
            return MessageDigest.getInstance(algorithm);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has " + algorithm, e);
        }
    }
}
