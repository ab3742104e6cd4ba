package io.lhstore.simulator.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Script;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A version from the far future would stop clean-up on all its nodes. */
@NullMarked
class FarCommitTest extends Script {
    private static final long YEAR = Timestamps.ofMillis(365L * 24 * 3_600_000);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitFarAheadOfTheOracleIsRefused(boolean secondary) {
        start(3, 1);
        long start = timestamp();
        send(prewrite("a/", start, "a/", "v"));
        send(prewrite("b/", start, "a/", "v"));
        Request.Builder far = commit(secondary ? "b/" : "a/", start, start + YEAR);
        far.getCommitBuilder().setSecondary(secondary);

        assertThat(await(ask(leader(0), far)).getCode()).isEqualTo(Code.INVALID);

        assertThat(send(rollback("a/", start)).getCode()).isEqualTo(Code.OK);
        assertThat(send(rollback("b/", start)).getCode()).isEqualTo(Code.OK);
        assertThat(send(getAt("a/", start + 1)).hasValue()).isFalse();
    }

    @Test
    void aCommitAfterAJumpOfTheOracleIsNot() {
        start(3, 1);
        put("warm/", "up");
        long start = timestamp();
        send(prewrite("a/", start, "a/", "v"));
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(start + YEAR)));
        long commit = timestamp();
        assertThat(commit).isGreaterThan(start + YEAR / 2);

        assertThat(await(ask(leader(0), commit("a/", start, commit))).getCode()).isEqualTo(Code.OK);
    }
}
