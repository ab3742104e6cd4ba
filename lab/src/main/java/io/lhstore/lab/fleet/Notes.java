package io.lhstore.lab.fleet;

import io.lhstore.bench.Packed;
import io.lhstore.bench.load.Measurement;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The times and results that the machines leave for each other, as rows of the cluster under test. */
final class Notes implements AutoCloseable {
    static final Topic<Boolean> FOUNDED = new Topic<>("founded", Boolean.class);

    /** A workers' machine has loaded its part, and its clients are connected. */
    static final Topic<Boolean> LOADED = new Topic<>("loaded", Boolean.class);

    /** Its closed loop is over, and its clients sleep. */
    static final Topic<Measurement> PEAK = new Topic<>("peak", Measurement.class);

    static final Topic<Timetable> TIMETABLE = new Topic<>("timetable", Timetable.class);
    static final Topic<String> ORACLE_LEADER = new Topic<>("oracle-leader", String.class);
    static final Topic<Rota> ROTA = new Topic<>("rota", Rota.class);
    static final Topic<Rota.Seen> TURNS = new Topic<>("turns", Rota.Seen.class);
    static final Topic<Stretch> CALM = new Topic<>("calm", Stretch.class);
    static final Topic<Workers.Awake> AWAKE = new Topic<>("awake", Workers.Awake.class);
    static final Topic<Workers.Audited> AUDITED = new Topic<>("audited", Workers.Audited.class);
    static final Topic<Boolean> END = new Topic<>("end", Boolean.class);

    private static final Duration POLL = Duration.ofSeconds(1);
    private static final int MOST_TRIES = 10;

    record Topic<T>(String name, Class<T> type) {
        Key key(int writer) {
            return Key.of("full-load/" + name + "/" + writer);
        }
    }

    private final Store store;

    Notes(Store.Builder builder) {
        store = builder.connect();
    }

    /** A note may be written twice. It is tried again, so that an overloaded cluster still gets its report. */
    <T> void post(Topic<T> topic, int writer, T value) throws IOException {
        var bytes = new ByteArrayOutputStream();
        Packed.write(value, bytes);
        for (int tries = 1; ; tries++) {
            try {
                store.transact(tx -> {
                    tx.put(topic.key(writer), bytes.toByteArray());
                    return true;
                });
                return;
            } catch (UnavailableException | CommitUnknownException e) {
                if (tries == MOST_TRIES) {
                    throw e;
                }
            }
        }
    }

    /** Waits for the notes of the writers from 0 up to this number, and for the cluster itself if need be. */
    <T> List<T> await(Topic<T> topic, int writers) throws IOException, InterruptedException {
        List<T> values = new ArrayList<>();
        while (values.size() < writers) {
            byte[] bytes = read(topic.key(values.size()));
            if (bytes == null) {
                Thread.sleep(POLL);
            } else {
                values.add(Packed.read(new ByteArrayInputStream(bytes), topic.type()));
            }
        }
        return values;
    }

    <T> T await(Topic<T> topic) throws IOException, InterruptedException {
        return await(topic, 1).getFirst();
    }

    boolean has(Topic<?> topic, int writer) {
        return read(topic.key(writer)) != null;
    }

    private byte @Nullable [] read(Key key) {
        try (Snapshot snapshot = store.snapshot()) {
            return snapshot.getAll(List.of(key)).get(key);
        } catch (UnavailableException | RefusedException notYet) {
            return null;
        }
    }

    @Override
    public void close() {
        store.close();
    }
}
