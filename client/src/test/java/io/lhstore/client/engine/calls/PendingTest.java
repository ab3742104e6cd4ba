package io.lhstore.client.engine.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PendingTest {
    @Test
    void keepsOrderAndFindsEveryCallWhileOldOnesShareSlotsWithNew() {
        Random random = new Random(1);
        Pending pending = new Pending();
        List<Call> expected = new ArrayList<>();
        for (int id = 1; id <= 1000; id++) {
            Call call = new Call(Request.newBuilder(), 0, Call.NOBODY);
            call.id = id;
            pending.add(call);
            expected.add(call);
            if (random.nextInt(10) > 0) {
                Call ended = expected.remove(random.nextInt(expected.size()));
                assertThat(pending.remove(ended)).isTrue();
                assertThat(pending.remove(ended)).isFalse();
                assertThat(pending.get(ended.id)).isNull();
            }
            assertThat(pending.toList()).isEqualTo(expected);
            assertThat(expected.stream().map(one -> pending.get(one.id)).toList())
                    .isEqualTo(expected);
        }
    }
}
