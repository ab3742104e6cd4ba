package io.lhstore.simulator.observer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.SweepMarks;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BackfillCountTest extends SweepScript {
    @Test
    void aKeyThatAFormerLeaderNotifiesOfIsCounted() {
        controlNodes = 3;
        start(9, 2);
        define();
        List<String> key = List.of(keyIn(0, 2, "site"));
        store("old", key);
        Set<ByteString> tallies = new HashSet<>();
        cluster.watchRows(change -> {
            if (change instanceof RowChange.Version version && KeyKind.of(version.key()) == KeyKind.TALLY) {
                tallies.add(version.key());
            }
        });
        Host former = leader(0);
        Hold<Request> asked = holdStarts().from(former.port());
        Hold<Request> other = holdStarts().from(leader(1).port());
        ClusterJob backfill = submit(task(Action.BACKFILL).setName("index"));
        until("its step asks for a start", asked::hasCaught);
        Runnable resume = former.pause();
        asked.release();
        world.run(10 * World.MILLI);
        store("new", key);
        seconds(1);
        resume.run();
        seconds(2);
        other.release();

        long counted = end(backfill).getProgress().getKeys();

        assertThat(counted)
                .as("the count")
                .isEqualTo(tallies.stream().mapToLong(SweepMarks::keys).sum());
    }

    /** The lock's transaction may have committed at its primary, and a step that waits for it would not see the trigger. */
    @Test
    void itsTriggerConflictsWithALockOfItsKeyAndWithALaterVersion() {
        start(3, 1);
        define();
        seconds(2);
        store("old", List.of("site/"));
        ByteString key = Recorded.encode("site/");
        long early = timestamp();
        long writer = timestamp();
        send(prewrite("site/", writer, "site/", "new"));
        assertThat(lock(SweepMarks.trigger("index", key, 1001), early)).isEqualTo(Code.CONFLICT);

        send(commit("site/", writer, timestamp()));
        seconds(2);
        assertThat(lock(SweepMarks.trigger("index", key, 1002), early)).isEqualTo(Code.CONFLICT);
        assertThat(lock(SweepMarks.trigger("index", key, 1003), timestamp())).isEqualTo(Code.OK);
        assertThat(lock(Notices.trigger("index", key, early), early)).isEqualTo(Code.OK);
    }

    @Test
    void aVersionFarInTheFutureDoesNotHoldItUp() {
        start(3, 1);
        define();
        store("old", List.of("site/"));
        long writer = timestamp();
        send(prewrite("site/", writer, "site/", "new"));
        assertThat(send(commit("site/", writer, writer + Timestamps.ofMillis(550_000)))
                        .getCode())
                .isEqualTo(Code.OK);

        ClusterJob backfill = end(submit(task(Action.BACKFILL).setName("index")));

        assertThat(backfill.getProgress().getKeys()).isOne();
    }

    private Code lock(ByteString trigger, long start) {
        return send(Request.newBuilder()
                        .setKey(trigger)
                        .setTimestamp(start)
                        .setPrewrite(Request.Prewrite.newBuilder().setPrimary(trigger)))
                .getCode();
    }

    private void define() {
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(
                                ObserverDefinition.newBuilder().setName("index").setColumnPrefix(ByteString.EMPTY))));
    }
}
