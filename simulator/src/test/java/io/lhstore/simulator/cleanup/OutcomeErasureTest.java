package io.lhstore.simulator.cleanup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.bucket.OutcomePage;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

/** A kept outcome has a hash of its primary, by which a guess at a deleted key's name can be checked. */
class OutcomeErasureTest extends Script {
    private static final int ERASE_SECONDS = 20;

    @Test
    void aBucketThatTakesNoMoreCommitsForgetsItsLastOnes() {
        retentionMillis = 1000;
        settings = settings.with(Setting.ERASE_MILLIS, ERASE_SECONDS * 1000);
        start(3, 1);
        long start = timestamp();
        send(prewrite("secret/", start, "secret/", "v"));
        long commit = send(commit("secret/", start, timestamp())).getTimestamp();
        await(write(someone, null, "secret/"));
        Request.Builder outcome =
                request("secret/", start).setCheck(Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS));
        long name = OutcomePage.nameOf(outcome.getKey());

        pass(Limits.OUTCOME_MILLIS - 120_000);
        assertThat(send(outcome).getTimestamp()).isEqualTo(commit);
        assertThat(cluster.hosts()).allMatch(host -> checkpointHas(host, name));

        pass(120_000);
        assertThat(cluster.hosts()).noneMatch(host -> checkpointHas(host, name));
        assertThat(cluster.hosts())
                .allMatch(host -> host.disk().rows().everything(Range.ALL).isEmpty());
        assertThat(send(outcome).getCode()).isEqualTo(Code.TOO_OLD);
    }

    private void pass(long millis) {
        long later = timestamp() + Timestamps.ofMillis(millis);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(later)));
        eventually("clean-up passes", () -> cluster.layout.safePoint() > later);
        seconds(ERASE_SECONDS);
    }

    private static boolean checkpointHas(Host host, long name) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        return host.disk()
                .rows()
                .checkpoint()
                .toString(ISO_8859_1)
                .contains(new String(bytes.putLong(name).array(), ISO_8859_1));
    }
}
