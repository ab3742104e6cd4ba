package io.lhstore.protocol.request;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.SweepPlan;
import org.jspecify.annotations.Nullable;

/** One transaction of a sweep, as a node asks its {@link Coordinator} for it. It ends by {@link #succeeded}, {@link #failed}, {@link #lapsed} or {@link #doomed}. */
public interface SweepStep {
    /** As the node knows it now. Only its lease, or when it counts, changes during a step. */
    SweepPlan plan();

    long job();

    /** The cluster's. */
    int featureLevel();

    /** Its transaction starts above this. */
    long after();

    /** Whether it leaves the keys whose locks have long been undecided. */
    boolean skipsUndecided();

    /** Whether it leaves the keys that no replica has, or else waits for them. */
    boolean skipsLost();

    ByteString from();

    long lastPosition();

    int mostKeys();

    /**
     * The next step begins at {@code resume}, which is null if all is done up to the last position.
     *
     * @param counted what the part's count rises by. With tallies, that is a bucket's whole count, at its end.
     */
    void succeeded(int keys, long counted, @Nullable ByteString resume);

    /** It may or may not have committed. Either way, it can be taken again. */
    void failed();

    /** Nothing was done, since that lease is over. */
    void lapsed(long lease);

    /** The step has left out keys that it needs, and that no replica has. */
    void skipped(KeyGap lost);

    /** The step has left that key alone only because it is a recipe's. */
    void leftToRecipe(ByteString key);

    /** The history that the sweep needs is gone. */
    void doomed(String reason);
}
