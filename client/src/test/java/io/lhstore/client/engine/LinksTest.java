package io.lhstore.client.engine;

import static io.lhstore.client.engine.Script.key;
import static io.lhstore.client.engine.Script.writes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Script.Sent;
import io.lhstore.protocol.wire.Response.Code;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A connection that is slow, or leads to a node that is no help. */
class LinksTest {
    private final Script script = new Script();

    @Test
    void renewalsDoNotQueueBehindLargeValues() {
        Writes writes = writes("a");
        writes.put(key("bb"), ByteString.copyFrom(new byte[1 << 20]));
        var unused = script.engine.begin().commit(writes);
        script.issueTimestamps();
        script.pass(300);
        assertThat(script.sentAside).map(Sent::toString).containsExactly("1 renew a");
    }

    @Test
    void aSmallCommitNeedsNoSecondConnection() {
        var unused = script.engine.begin().commit(writes("a", "bb"));
        script.issueTimestamps();
        script.pass(300);
        assertThat(renewals()).hasSize(1);
        assertThat(script.sentAside).isEmpty();
    }

    @Test
    void renewalsThatGetNoAnswerTryEveryReplicaBeforeTheLockExpires() {
        var unused = script.engine.begin().commit(writes("a", "bb"));
        script.issueTimestamps();
        script.answer(script.expect("1 prewrite a", "1 prewrite bb").get(0), Code.OK);
        script.pass(1200);
        assertThat(renewals()).map(Sent::node).contains(1, 2, 3);
    }

    @Test
    void aSilentAddressOfANameIsPassedOverEverLessOften() {
        script.paused.add(2);
        Call call = new Call(Engine.request(key("a"), 1), 60_000, response -> {}, failure -> {});
        call.addressee = script.engine.peer("2");
        script.engine.calls.start(call);
        script.pass(1500);
        assertThat(script.passedOver).isEmpty();
        script.pass(1000);
        assertThat(script.passedOver).containsExactly("2");
        script.pass(10_000);
        assertThat(script.passedOver).hasSize(3);
    }

    private List<Sent> renewals() {
        return script.sent().stream().filter(sent -> sent.request().hasRenew()).toList();
    }
}
