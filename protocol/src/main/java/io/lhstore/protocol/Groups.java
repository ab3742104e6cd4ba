package io.lhstore.protocol;

/** Raft group numbers. A bucket's group has the bucket's number. */
public final class Groups {
    public static final int CONTROL = -1;
    public static final int ORACLE = -2;

    private Groups() {}

    public static boolean isBucket(int group) {
        return group >= 0;
    }

    public static String name(int group) {
        return switch (group) {
            case CONTROL -> "the control group";
            case ORACLE -> "the oracle";
            default -> "bucket " + group;
        };
    }
}
