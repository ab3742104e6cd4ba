package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;

/** Follows what a bucket applies, in the order of its log, on every replica and again when the log is replayed. */
interface BucketListener {
    /** Also for each lock that the bucket is loaded with. */
    void locked(ByteString key);

    /** By a commit, by a rollback, or because a split gave the key away. */
    void unlocked(ByteString key);

    /** Follows {@link #unlocked}. */
    void committed(ByteString key, long start, long commit);
}
