package io.lhstore.simulator.rights;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.TakeWork;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Odd requests that a limited certificate may send hold nobody else up. */
class OtherTeamsTest extends Script {
    @ParameterizedTest
    @ValueSource(longs = {60_000, 10 * 365 * 86_400_000L})
    void aReadInTheFutureDelaysNoWriter(long aheadMillis) {
        start(3, 1);
        put("page/", "old");
        long future = timestamp() + Timestamps.ofMillis(aheadMillis);
        assertThat(send(getAt("page/", future)).getCode()).isEqualTo(Response.Code.OK);

        long began = world.now();
        assertThat(await(write(someone, "new", "page/"))).isLessThan(future);
        assertThat(world.now() - began).isLessThan(100 * World.MILLI);
    }

    @Test
    void onlyAWorkerThatMayWriteItsRowUsesATicket() {
        start(3, 1);
        ObserverDefinition.Builder observer =
                ObserverDefinition.newBuilder().setName("index").setColumnPrefix(ByteString.EMPTY);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDefineObserver(observer)));
        seconds(2);
        put("theirs/", "changed");
        long ticket = take(worker("theirs").setLimit(1)).getWork(0).getTicket();

        take(worker("own").addFailed(TakeWork.Failure.newBuilder().setTicket(ticket)));
        take(worker("own").addReleased(ticket));
        for (int i = 0; i < 20; i++) {
            take(worker("own").addHolding(ticket));
            seconds(1);
        }

        assertThat(counter("observer_failures")).isZero();
        assertThat(counter("observer_tickets_expired")).isOne();
        long next = take(worker("theirs").setLimit(1)).getWork(0).getTicket();
        take(worker("theirs").addFailed(TakeWork.Failure.newBuilder().setTicket(next)));
        assertThat(counter("observer_failures")).isOne();
    }

    private static TakeWork.Builder worker(String rows) {
        return TakeWork.newBuilder()
                .setObserver("index")
                .setWorker(rows.hashCode())
                .addRows(ByteString.copyFromUtf8(rows));
    }

    private Response take(TakeWork.Builder order) {
        Response answer = await(ask(leader(0), Request.newBuilder().setTakeWork(order)));
        assertThat(answer.getCode()).isEqualTo(Response.Code.OK);
        return answer;
    }
}
