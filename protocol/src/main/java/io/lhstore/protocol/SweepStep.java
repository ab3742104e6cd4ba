package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.SweepPlan;
import org.jspecify.annotations.Nullable;

/** One transaction of a sweep, as a node asks its {@link Coordinator} for it. It ends by one of the last four calls. */
public interface SweepStep {
    /** As the node knows it now. Only its lease changes during a step. */
    SweepPlan plan();

    ByteString from();

    long lastPosition();

    int mostKeys();

    boolean isObserver(String name);

    /** So many reads or prewrites are about to be sent. */
    void sending(int requests);

    /** The next step begins at {@code resume}, which is null if all is done up to the last position. */
    void succeeded(int keys, @Nullable ByteString resume);

    /** It may or may not have committed. Either way, it can be taken again. */
    void failed();

    /** Nothing was done, since that lease is over. */
    void lapsed(long lease);

    /** The history that the sweep needs is gone. */
    void doomed(String reason);
}
