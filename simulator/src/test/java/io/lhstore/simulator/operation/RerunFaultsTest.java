package io.lhstore.simulator.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.LostSweepsScript;
import io.lhstore.simulator.world.Host;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** An order that is given again joins its job or is refused. */
@NullMarked
class RerunFaultsTest extends LostSweepsScript {
    @Test
    void aRewindIsRefusedWhileAnotherHasSomeOfItsKeys() {
        start(3, 1);
        store("good", KEYS);
        long good = timestamp();
        store("bad", KEYS);
        Hold<Request> starts = holdStarts();
        ClusterJob first = submit(task(Action.REWIND).setTo(good));

        SweepTask.Builder later = task(Action.REWIND).setTo(timestamp());
        assertThatThrownBy(() -> submit(later)).hasMessageContaining("to " + good);
        assertThatThrownBy(() -> submit(later.setRowPrefix(ByteString.copyFromUtf8("site1"))))
                .hasMessageContaining("to " + good);
        ClusterJob apart = submit(later.setRowPrefix(ByteString.copyFromUtf8("other")));
        assertThat(apart.getId()).isGreaterThan(first.getId());
        starts.release();
        end(first);
        end(apart);
        assertThat(values(KEYS)).containsOnly("good");
    }

    @Test
    void nobodyJoinsARestoreThatIsBeingUndone() {
        controlNodes = 3;
        replicas = 1;
        start(1, 1);
        ClusterJob restore = beginRestore(timestamp());
        Host holder = leader(0);
        holder.crash();
        JobOrder.Builder order = JobOrder.newBuilder().setRound(restore.getRound());
        order(order.setAbandon(true));

        assertThatThrownBy(() -> order(order.setJoin(restore.toBuilder().setCommand(7))))
                .hasMessageContaining("still undoing");
        holder.start();
        reach(restore, now -> now.getState() == State.ABANDONED);
    }
}
