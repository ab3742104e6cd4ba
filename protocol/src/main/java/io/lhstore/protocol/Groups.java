package io.lhstore.protocol;

/** Raft group numbers. A bucket's group has the bucket's number. */
public final class Groups {
    public static final int CONTROL = -1;
    public static final int ORACLE = -2;

    private Groups() {}

    public static boolean isBucket(int group) {
        return group >= 0;
    }

    /**
     * Whether a group has the one or two voters that a recovery leaves until repair adds the others. One of them can add
     * a voter without the other, so one old disk could make them a quorum again.
     */
    public static boolean areTooFew(int voters, int replicas) {
        return voters < Math.min(3, replicas);
    }

    public static String name(int group) {
        return switch (group) {
            case CONTROL -> "the control group";
            case ORACLE -> "the oracle";
            default -> "bucket " + group;
        };
    }
}
