package io.lhstore.core.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.PendingState;
import org.junit.jupiter.api.Test;

/** Which later definitions of its name end an observer's backlog. */
class PendingTest {
    private static final long RECOVERED = Generations.first(1);

    @Test
    void oneThatWasDefinedSinceDoes() {
        assertThat(keepsBacklog(set(5, 4, "c"), set(7, 7, "c"))).isFalse();
        assertThat(keepsBacklog(set(5, 0, "c"), set(9, 7, "c"))).isFalse();
        assertThat(keepsBacklog(set(5, 4, "c"), set(RECOVERED, 7, "c"))).isFalse();
        assertThat(keepsBacklog(set(RECOVERED, 4, "c"), set(RECOVERED + 2, RECOVERED + 2, "c")))
                .isFalse();
    }

    @Test
    void theSameOneDoesNot() {
        assertThat(keepsBacklog(set(5, 5, "c"), set(9, 5, "c"))).isTrue();
        assertThat(keepsBacklog(set(5, 0, "c"), set(9, 0, "c"))).isTrue();
        assertThat(keepsBacklog(set(5, 4, "c"), set(RECOVERED, 4, "c"))).isTrue();
    }

    @Test
    void anOlderOneThatARecoveryBringsBackDoesNot() {
        assertThat(keepsBacklog(set(5, 4, "c"), set(RECOVERED, 1, "c"))).isTrue();
        assertThat(keepsBacklog(set(5, 4, "c"), set(RECOVERED, 0, "c"))).isTrue();
    }

    @Test
    void oneThatARecoveryMayHaveForgottenKeepsItUnlessItsColumnsChange() {
        assertThat(keepsBacklog(set(5, 4, "c"), set(RECOVERED + 1, RECOVERED + 1, "c")))
                .isTrue();
        assertThat(keepsBacklog(set(5, 4, "c"), set(RECOVERED + 1, RECOVERED + 1, "other")))
                .isFalse();
    }

    @Test
    void aDropThatTheBucketHasMissedEndsItAcrossARecoveryAndAnEarlierOneDoesNot() {
        ObserverSet.Builder again = set(RECOVERED + 2, RECOVERED + 2, "c").toBuilder();
        assertThat(keepsBacklog(set(5, 4, "c"), again.setLastDrop(RECOVERED).build()))
                .isFalse();
        assertThat(keepsBacklog(set(5, 4, "c"), again.setLastDrop(5).build())).isFalse();
        assertThat(keepsBacklog(set(5, 4, "c"), again.setLastDrop(4).build())).isTrue();
        assertThat(keepsBacklog(
                        set(5, 4, "c"),
                        again.setLastDrop(RECOVERED).putBirths("o", 4).build()))
                .isTrue();
    }

    private static boolean keepsBacklog(ObserverSet older, ObserverSet newer) {
        Pending pending = new Pending(PendingState.getDefaultInstance(), 0, null);
        pending.define(older);
        pending.committed(Keys.encode(new byte[] {'r'}, new byte[] {'c'}), 1, 2);
        assertThat(pending.all()).hasSize(1);
        pending.define(newer);
        return !pending.all().isEmpty();
    }

    /** @param birth 0 for one from an older release */
    private static ObserverSet set(long version, long birth, String prefix) {
        ObserverSet.Builder set = ObserverSet.newBuilder()
                .setVersion(version)
                .addObservers(
                        ObserverDefinition.newBuilder().setName("o").setColumnPrefix(ByteString.copyFromUtf8(prefix)));
        return (birth == 0 ? set : set.putBirths("o", birth)).build();
    }
}
