package io.lhstore.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** The additions that a rewind puts back into a combiner's queue must be folded again. */
@NullMarked
class RewoundAdditionsTest extends SweepScript {
    private static final List<String> RECORD = List.of("combiner:sums:0/record");
    private static final ByteString QUEUES = ByteString.copyFromUtf8("combiner:");
    private static final String NOTIFIED = "the queues that are notified";

    @Test
    void aFormerLeaderThatHasNotHeardOfTheDefinitionPutsThemBack() {
        assertAFormerLeadersStepNotifies();
    }

    private void assertAFormerLeadersStepNotifies() {
        controlNodes = 3;
        start(3, 1);
        store("1", RECORD);
        long before = timestamp();
        end(submit(task(Action.DELETE).setRowPrefix(QUEUES)));
        seconds(2);
        Host former = leader(0);
        Hold<Request> own = holdStarts().from(former.port());
        Hold<Request> others = holdStarts();
        ClusterJob rewind = submit(task(Action.REWIND).setRowPrefix(QUEUES).setTo(before));
        until("its step has begun", own::hasCaught);
        Hold<PeerMessage> tables =
                hold(PeerMessage.class, PeerMessage::hasDirective).to(former.port());
        Hold<RaftMessage> entries = hold(RaftMessage.class, _ -> true).from(former.port());
        // The acknowledgement would wait for the former leader, and outlast its step's lease.
        var _ = ask(leader(Groups.CONTROL), definition());
        eventually("its successor has the definition", () -> backlog().getObserversCount() == 1);
        entries.stopCatching();
        world.run(200 * World.MILLI);
        assertThat(values(RECORD)).containsExactly(ABSENT);
        own.release();
        seconds(1);
        assertThat(values(RECORD)).containsExactly("1");
        tables.release();
        others.release();
        end(rewind);
        seconds(3);

        assertThat(backlog().getObservers(0).getPending()).as(NOTIFIED).isOne();
    }

    @Test
    void theyComeBackWithoutADefinitionAndAreFoundByALaterOne() {
        start(3, 1);
        store("1", RECORD);
        long before = timestamp();
        end(submit(task(Action.DELETE).setRowPrefix(QUEUES)));
        end(submit(task(Action.REWIND).setRowPrefix(QUEUES).setTo(before)));
        assertThat(values(RECORD)).containsExactly("1");
        assertThat(Backlogs.isEmpty(List.of(backlog()))).isTrue();

        define();
        seconds(3);

        assertThat(backlog().getObservers(0).getPending()).isOne();
    }

    private void define() {
        send(definition());
    }

    private static Request.Builder definition() {
        return Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName("sums")));
    }

    private BucketBacklog backlog() {
        return await(on(someone, () -> Backlogs.of(someone.engine, 0, 0)));
    }
}
