package io.lhstore.backup.format;

import io.lhstore.protocol.wire.ErrandState;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/** An errand's state so far, for any thread. It is also where an errand learns that nobody wants it any more. */
public final class Tally {
    private final ErrandState.Builder state = ErrandState.newBuilder();
    private final Set<String> places = new HashSet<>();
    private boolean abandoned;

    /** Says that the errand is about to use that place, which may hang. */
    public synchronized void use(String url) {
        places.add(url);
    }

    public synchronized Set<String> places() {
        return Set.copyOf(places);
    }

    public synchronized void abandon() {
        abandoned = true;
    }

    public void add(long keys, long bytes) {
        update(state -> state.setKeys(state.getKeys() + keys).setBytes(state.getBytes() + bytes));
    }

    public synchronized void subtract(ErrandState part) {
        state.setKeys(state.getKeys() - part.getKeys()).setBytes(state.getBytes() - part.getBytes());
    }

    public synchronized void update(Consumer<ErrandState.Builder> change) {
        if (abandoned) {
            throw new CancellationException();
        }
        change.accept(state);
    }

    public synchronized ErrandState state() {
        return state.build();
    }
}
