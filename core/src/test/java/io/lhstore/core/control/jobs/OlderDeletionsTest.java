package io.lhstore.core.control.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepTask;

class OlderDeletionsTest {
    /** Nothing in a stored task says yet whether the nodes that ran it spared the recipes' keys. */
    @KnownIssue("the deleted term")
    void aRefillLeavesOutTheTermsThatADeletionOfTheLastReleaseTook() {
        SweepTask.Builder stored = SweepTask.newBuilder()
                .setAction(SweepTask.Action.DELETE)
                .setRowPrefix(ByteString.copyFromUtf8("tenant7:"));
        RestorePlan refill = RestorePlan.newBuilder().addDeletions(stored).build();

        assertThat(Deletions.leavesOut(refill, key("tenant7:page"), 10)).isTrue();
        assertThat(Deletions.leavesOut(refill, key("tenant7:words#index//0"), 10))
                .as("the deleted term")
                .isTrue();
    }

    private static ByteString key(String row) {
        return Keys.encode(Keys.utf8(row), Keys.utf8("contents"));
    }
}
