package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.SweepMarks;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

class BackfillCountTest extends SweepScript {
    @KnownIssue("the count")
    void aKeyThatAFormerLeaderNotifiesOfIsCounted() {
        controlNodes = 3;
        start(9, 2);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(
                                ObserverDefinition.newBuilder().setName("index").setColumnPrefix(ByteString.EMPTY))));
        List<String> key = List.of(keyIn(0, 2, "site"));
        store("old", key);
        Set<ByteString> tallies = new HashSet<>();
        cluster.watchRows(change -> {
            if (change instanceof RowChange.Version version && SweepMarks.isTally(version.key())) {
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
}
