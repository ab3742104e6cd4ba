package io.lhstore.client.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.Script;
import io.lhstore.client.engine.Script.Sent;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client's table calls node 3 down. Since then it has returned, and the others have gone. */
class TableFetcherTest {
    private final Script script = new Script();

    @BeforeEach
    void outdateTheTable() {
        script.pass(2000);
        publish(2, Member.State.DOWN);
        hearFrom(1);
        script.pass(2000);
        assertThat(script.known.nodes().version()).isEqualTo(2);
        script.paused.addAll(List.of(1, 2));
        script.askedForTable.clear();
        publish(3, Member.State.UP);
    }

    @Test
    void theNodeThatToldOfANewerTableIsAskedForIt() {
        hearFrom(3);
        script.pass(1);

        assertThat(script.askedForTable).containsExactly(3);
        assertThat(script.known.nodes().version()).isEqualTo(3);
    }

    @Test
    void aFetchThatIsAmongDeadNodesTurnsToOneThatTellsOfTheTable() {
        hearFrom(1);
        script.pass(1000);
        hearFrom(3);
        script.pass(100);

        assertThat(script.known.nodes().version()).isEqualTo(3);
    }

    @Test
    void aNodeThatTellsOfTheTableAndNeverSendsItIsLeft() {
        script.paused.clear();
        script.paused.add(3);
        for (int i = 0; i < 30; i++) {
            hearFrom(3);
            script.pass(100);
        }

        assertThat(script.known.nodes().version()).isEqualTo(3);
    }

    private void publish(long version, Member.State ofThird) {
        Table.Builder table = script.table.toBuilder().setVersion(version);
        table.getMembersBuilder(2).setState(ofThird);
        script.table = table.build();
    }

    private void hearFrom(int node) {
        script.answer(new Sent(node, Request.getDefaultInstance()), Response.Code.OK);
    }
}
