package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Page;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.nio.ByteBuffer;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** A rule takes all of a counter's columns or none. */
@NullMarked
class ExpiringCountersTest extends SweepScript {
    /** As stored, with one byte that says that it is not compressed. */
    private static final ByteString NUMBER = ByteString.copyFrom(new byte[1 + Long.BYTES]);

    private static final ByteString TEXT = NUMBER.concat(NUMBER);

    @Test
    void aCounterInUseKeepsItsOlderAdditionsAndAnIdleOneGoesAtOnce() {
        start(3, 2);
        add("site/counter", 2500, NUMBER);
        put(key("site/folded", new byte[0]), NUMBER);
        put(key("site/page", new byte[0]), NUMBER);
        submit(task(Action.EXPIRE).setName("idle").setAfterMillis(5000));

        for (int i = 1; i <= 20; i++) {
            add("site/counter", 1, NUMBER);
            add("site/folded", 1, NUMBER);
            add("site/events", 1, TEXT);
            put(key("site/page", Keys.utf8("seen")), NUMBER);
            seconds(1);
            assertThat(columns("site/counter")).isEqualTo(2500 + i);
            assertThat(columns("site/folded")).isEqualTo(1 + i);
        }
        assertThat(columns("site/events")).as("a row that is no counter's").isLessThan(15);
        assertThat(columns("site/page")).isOne();

        for (int i = 0; i < 1500; i++) {
            world.run(10 * World.MILLI);
            int columns = columns("site/counter");
            assertThat(columns).isIn(2520, 0);
            if (columns == 0) {
                break;
            }
        }
        seconds(5);
        assertThat(columns("site/counter") + columns("site/folded")).isZero();
    }

    /** Releases up to 0.7.0 fold a counter into its empty column. */
    @Test
    void anAdditionThatComesDuringTheStepSavesAFoldedSum() {
        start(3, 4);
        String row = keys("site", 20).stream()
                .filter(any -> !sweeperOf(any).equals(leader(Groups.ORACLE)))
                .findFirst()
                .orElseThrow();
        put(key(row, new byte[0]), NUMBER);
        seconds(31);
        Hold<Request> starts = holdStarts().from(sweeperOf(row).port());
        ClusterJob rule = submit(task(Action.EXPIRE).setName("idle").setAfterMillis(30_000));
        until("the step asks for its start", starts::hasCaught);
        Hold<Response> granted =
                hold(Response.class, _ -> true).to(sweeperOf(row).port());
        starts.release();
        until("it has been given one", granted::hasCaught);
        granted.stopCatching();

        add(row, 1, NUMBER);
        granted.release();
        reach(rule, now -> now.getSweep().getStage() == SweepPlan.Stage.RESTING);

        assertThat(columns(row)).isEqualTo(2);
    }

    private Host sweeperOf(String row) {
        return leader(cluster.layout.owner(Keys.hash(key(row, new byte[0]))));
    }

    private void add(String row, int additions, ByteString value) {
        long now = await(on(someone, someone.engine::timestamp));
        Writes writes = new Writes();
        for (int i = 0; i < additions; i++) {
            writes.put(key(row, ByteBuffer.allocate(16).putLong(now).putLong(i).array()), value);
        }
        await(on(someone, () -> someone.engine.begin().commit(writes)));
    }

    private void put(ByteString key, ByteString value) {
        Writes writes = new Writes();
        writes.put(key, value);
        await(on(someone, () -> someone.engine.begin().commit(writes)));
    }

    private int columns(String row) {
        ByteString prefix = key(row, new byte[0]);
        Txn snapshot = someone.engine.begin();
        int columns = 0;
        for (ByteString next = prefix; !next.isEmpty(); ) {
            ByteString from = next;
            Page page = await(on(someone, () -> snapshot.scan(prefix, from, 1000)));
            columns += page.entries().size();
            next = page.resume();
        }
        someone.submit(snapshot::close);
        return columns;
    }

    private static ByteString key(String row, byte[] column) {
        return Keys.encode(Keys.utf8(row), column);
    }
}
