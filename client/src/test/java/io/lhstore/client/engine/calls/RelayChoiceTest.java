package io.lhstore.client.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayChoiceTest {
    private static final int RELAYS = 4;

    @Test
    void theClientsOfOneLinkAgentAskOneRelayAndAllOthersSpread() {
        assertThat(relaysAsked(process -> "crawler/" + process, true)).isOne();
        assertThat(relaysAsked(process -> "crawler/" + process, false)).isEqualTo(RELAYS);
        assertThat(relaysAsked(machine -> "crawler" + machine + "/7", true)).isEqualTo(RELAYS);
    }

    private static long relaysAsked(IntFunction<String> host, boolean linked) {
        Table.Builder table = Table.newBuilder().setVersion(1).setBuckets(1);
        for (int id = 1; id <= RELAYS; id++) {
            table.addMembersBuilder().setId(id).setAddress("relay" + id).setRole(Member.Role.RELAY);
        }
        return IntStream.range(0, 8)
                .mapToObj(client -> {
                    var tally = new Tally();
                    var router = new Router(
                            new KnownCluster(List.of("relay1")),
                            new Peers(new Timers(), Transport.NONE, tally),
                            Options.DEFAULT.with(new ClientTag("crawl", host.apply(client), false)),
                            tally,
                            client,
                            linked);
                    router.learn(table.build());
                    Request.Builder request =
                            Request.newBuilder().setTimestamps(Request.Timestamps.getDefaultInstance());
                    return router.choose(new Call(request, 0, answer -> {}, failure -> {})).address;
                })
                .distinct()
                .count();
    }
}
