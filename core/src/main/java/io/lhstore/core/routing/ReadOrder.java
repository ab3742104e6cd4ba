package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Step;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Coordinator.Asker;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Coordinated;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/** Reads a few keys, at a snapshot that it may have to take first. It begins at the preview of that. */
final class ReadOrder extends Order {
    private final ByteString[] keys;

    /** At which it reads, or 0. */
    private long snapshot;

    private boolean isConfirmed;
    private boolean hasAsked;
    private int missing;
    private long valueBytes;

    /** A bit for each value that has found no room. */
    private long omitted;

    private ReadOrder(ShortCoordinator coordinator, Request request, ByteString[] keys, Asker asker) {
        super(coordinator, request, keys.length, asker);
        this.keys = keys;
        missing = keys.length;
    }

    /** Null if it is no plain read. */
    static @Nullable ReadOrder of(ShortCoordinator coordinator, Request request, Asker asker) {
        Coordinate.Read read = request.getCoordinate().getRead();
        if (read.getKeysCount() > MOST_KEYS || read.getTurnsCount() > 0) {
            return null;
        }
        ByteString[] keys = new ByteString[read.getKeysCount()];
        for (int i = 0; i < keys.length; i++) {
            keys[i] = Coordinator.keyOf(read.getKeys(i));
            if (!isPlain(keys[i]) || coordinator.general.isHot(keys[i])) {
                return null;
            }
        }
        return new ReadOrder(coordinator, request, keys, asker);
    }

    @Override
    void begin() {
        for (ByteString key : keys) {
            holdKey(key.size());
        }
        if (request.getTimestamp() == 0) {
            coordinator.stamp(this);
        } else {
            snapshot = request.getTimestamp();
            isConfirmed = true;
            proceed();
        }
    }

    @Override
    void previewed(long timestamp) {
        if (snapshot == 0) {
            snapshot = timestamp;
            coordinator.resume(this);
        }
    }

    @Override
    void issued(long timestamp) {
        if (snapshot != 0 && snapshot != timestamp && !Plants.isOn("preview-read-kept")) {
            giveUp();
        } else {
            snapshot = timestamp;
            isConfirmed = true;
            coordinator.resume(this);
        }
    }

    @Override
    public void answered(Step step) {
        if (isOver()) {
            return;
        } else if (step.relays != 0) {
            // The general coordinator knows the way to a hot key's relays.
            giveUp();
            return;
        }
        missing--;
        noteAnswer(step);
        int size = step.value == null ? 0 : step.value.size();
        if (missing == 0 || Coordinator.mayWait(valueBytes + size, coordinator.heldBytes(), coordinator.roomBytes)) {
            valueBytes += size;
            hold(size);
        } else if (step.value != null) {
            omitted |= 1L << step.index;
            step.value = null;
        }
        if (missing == 0) {
            coordinator.resume(this);
        }
    }

    @Override
    void proceed() {
        if (!hasAsked) {
            hasAsked = true;
            for (int i = 0; i < keys.length; i++) {
                steps[i] = step(Step.Kind.GET, i, keys[i], snapshot);
                coordinator.send(steps[i], false);
            }
        }
        if (missing == 0 && (isConfirmed || Plants.isOn("preview-becomes-start"))) {
            succeed(Response.newBuilder().setTimestamp(snapshot).setCoordinated(found()));
        }
    }

    @Override
    Runnable abandonment() {
        return this::end;
    }

    private Coordinated.Builder found() {
        Coordinated.Builder all = Coordinated.newBuilder();
        for (Step step : steps) {
            Coordinated.Found.Builder one = Coordinated.Found.newBuilder()
                    .setContended(step.contended)
                    .setOmitted((omitted >>> step.index & 1) != 0);
            all.addFound(step.value == null ? one : one.setValue(step.value));
        }
        return all;
    }
}
