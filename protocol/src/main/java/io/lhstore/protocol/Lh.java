package io.lhstore.protocol;

/** LH* arithmetic. An image is the bucket count M = 2^level + splitPointer. */
public final class Lh {
    private Lh() {}

    public static int level(int image) {
        return 31 - Integer.numberOfLeadingZeros(image);
    }

    public static int splitPointer(int image) {
        return image - Integer.highestOneBit(image);
    }

    /** The papers' h_level. */
    public static int h(int level, long hash) {
        return (int) (hash & ((1L << level) - 1));
    }

    /** The bucket that a client with this image addresses. */
    public static int address(long hash, int image) {
        int bucket = h(level(image), hash);
        return bucket < splitPointer(image) ? h(level(image) + 1, hash) : bucket;
    }

    /** The level of a bucket in a file of this size. */
    public static int bucketLevel(int bucket, int image) {
        int level = level(image);
        return bucket < splitPointer(image) || bucket >= 1 << level ? level + 1 : level;
    }

    /** Where a bucket sends a request, knowing only its own level: itself if it owns the hash. */
    public static int forward(long hash, int bucket, int level) {
        int deepest = h(level, hash);
        if (deepest == bucket) {
            return bucket;
        }
        int nearer = h(level - 1, hash);
        return bucket < nearer && nearer < deepest ? nearer : deepest;
    }

    /** The paper's image adjustment: the smallest file in which the bucket has this level. */
    public static int adjustedImage(int bucket, int level) {
        return level == 0 ? 1 : (1 << (level - 1)) + h(level - 1, bucket) + 1;
    }

    /** The bucket that a split of this one, at this level, creates. */
    public static int child(int bucket, int level) {
        return bucket + (1 << level);
    }

    /** The bucket whose split created this one; bucket 0 is its own. */
    public static int parent(int bucket) {
        return bucket - Integer.highestOneBit(bucket);
    }
}
