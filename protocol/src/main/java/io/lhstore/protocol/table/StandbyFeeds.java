package io.lhstore.protocol.table;

/** The feeds that standbys keep at their source. */
public final class StandbyFeeds {
    private StandbyFeeds() {}

    public static String name(long cluster, long job) {
        return "standby-%016x-".formatted(cluster) + job;
    }

    public static boolean includes(String name) {
        return name.matches("standby-[0-9a-f]{16}-[0-9]+");
    }
}
