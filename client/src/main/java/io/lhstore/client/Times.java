package io.lhstore.client;

import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Request.TellTime;
import io.lhstore.protocol.wire.Response;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * The cluster's time of day, which is that of most of its clocks. A timestamp can be far ahead of it, so only the cluster
 * can turn one into the other, for as far back as it keeps changes. Until all nodes can do so, that is a guess.
 */
public final class Times {
    private static final long SLACK_MILLIS = 250;

    /** The cluster reads its clocks once in a tick, so this machine's is more exact if it is only so little ahead. */
    private static final long LEAD_MILLIS = 200;

    /** Each is twice as long as the last, and together they outlast the longest tick. */
    private static final int MOST_WAITS = 8;

    private final Function<Request.Builder, Response> cluster;

    /** Applications call {@code Admin.times}. */
    public Times(Function<Request.Builder, Response> cluster) {
        this.cluster = cluster;
    }

    /**
     * It is not before a time that this machine's clock showed earlier, unless that clock is wrong.
     *
     * @throws UnavailableException while nothing says which of the cluster's clocks are right
     */
    public Instant now() {
        long own = System.currentTimeMillis();
        Response present = present();
        if (System.currentTimeMillis() - own > SLACK_MILLIS) {
            // The answer may be from before a pause.
            present = present();
        }
        if (present.getDisputed()) {
            throw new UnavailableException(
                    "the cluster can't tell the time, since its clocks differ: set them, or start the nodes that are down");
        }
        long cluster = Timestamps.timeOf(present.getTimestamp(), present.getMillis());
        return Instant.ofEpochMilli(own > cluster && own <= cluster + LEAD_MILLIS ? own : cluster);
    }

    /**
     * The snapshot with what had committed by then. It waits for a time that the cluster is about to reach, such as {@link #now}.
     *
     * @throws IllegalArgumentException if that is in the future, or before 1970
     */
    public long at(Instant time) {
        if (time.isBefore(Instant.ofEpochMilli(1))) {
            throw tooEarly(time);
        }
        long millis = time.isBefore(Instant.ofEpochMilli(Long.MAX_VALUE)) ? time.toEpochMilli() : Long.MAX_VALUE;
        for (int waits = 0; ; waits++) {
            Response told = tell(TellTime.newBuilder().setAt(millis));
            long ahead = millis - told.getMillis();
            if (ahead <= 0) {
                return told.getTimestamp();
            } else if (ahead > 2 * SLACK_MILLIS || waits == MOST_WAITS) {
                throw new IllegalArgumentException(time + " is in the future");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Math.max(waits == 0 ? ahead : 0, 4L << waits)));
        }
    }

    /** As {@link #at}, for so long before the cluster's present. */
    public long ago(Duration age) {
        if (age.toMillis() == 0) {
            return present().getTimestamp();
        }
        long timestamp =
                tell(TellTime.newBuilder().setAgoMillis(age.toMillis())).getTimestamp();
        if (timestamp <= 0) {
            throw tooEarly(age.toDays() + "d ago");
        }
        return timestamp;
    }

    /** When that timestamp was issued. */
    public Instant of(long timestamp) {
        return Instant.ofEpochMilli(Timestamps.timeOf(timestamp, toRecord(timestamp)));
    }

    /** The same in Unix milliseconds, but 0 in place of a guess. */
    public long toRecord(long timestamp) {
        return tell(TellTime.newBuilder().setTimestamp(timestamp)).getMillis();
    }

    private Response present() {
        return cluster.apply(Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1)));
    }

    private Response tell(TellTime.Builder moment) {
        return cluster.apply(Request.newBuilder().setTellTime(moment));
    }

    private static IllegalArgumentException tooEarly(Object time) {
        return new IllegalArgumentException(time + " is before the first timestamp, which is in 1970");
    }
}
