package io.lhstore.lab.floor;

import io.lhstore.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One machine's part of the floor. */
public final class Floor implements AutoCloseable {
    public static final int ORACLES = 3;

    /** Where one peer listens, and on which machine. */
    public record Place(int machine, Address address, String listenHost) {}

    /**
     * All peers: those of the oracle, then four or more for storage, then the workers.
     *
     * @param stores how many are for storage
     */
    public record Layout(List<Place> places, int stores) {
        int firstWorker() {
            return ORACLES + stores;
        }
    }

    private final List<Peer> peers = new ArrayList<>();

    /** Starts this machine's peers, which then look for the others. Storage writes its log in that folder. */
    public Floor(Layout layout, int machine, Path folder) throws IOException {
        for (int peer = 0; peer < layout.places.size(); peer++) {
            if (layout.places.get(peer).machine == machine) {
                peers.add(
                        peer < ORACLES
                                ? new Oracle(layout, peer)
                                : peer < layout.firstWorker()
                                        ? new Storage(layout, peer, folder)
                                        : new Worker(layout, peer));
            }
        }
        peers.forEach(Peer::open);
    }

    /** Sets the least time between two writes to a connection. */
    public void gap(Duration gap) {
        peers.forEach(peer -> peer.gap(gap));
    }

    /** On a storage machine: stops work for so long in each period, until the result is cancelled. */
    public CompletableFuture<Void> stutter(Duration pause, Duration period) {
        return peers.getLast().stutter(pause, period);
    }

    /** On a workers' machine: runs transactions, once every other peer has been reached. */
    public CompletableFuture<Traced> offer(Offer offer) {
        return ((Worker) peers.getLast()).offer(offer);
    }

    @Override
    public void close() {
        peers.forEach(Peer::close);
    }
}
