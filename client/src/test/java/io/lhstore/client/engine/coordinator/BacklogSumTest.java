package io.lhstore.client.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.lhstore.protocol.wire.BucketBacklog;
import org.junit.jupiter.api.Test;

class BacklogSumTest {
    @Test
    void anObserverIsInForceOnlyOnceEveryBucketHasIt() throws Exception {
        BacklogSum sum = new BacklogSum();
        sum.add(backlog("""
                version: 7 locks: 1
                observers { definition { name: 'old' } pending: 2 oldest: 50 runs: 1 failing: 1 examples { failures: 1 } }
                observers { definition { name: 'new' } }"""));
        sum.add(backlog("""
                version: 6 estimated: true
                observers { definition { name: 'old' } pending: 3 oldest: 40 failing: 1 examples { failures: 9 } }"""));
        sum.add(backlog("version: 8 locks: 2 observers { definition { name: 'old' } runs: 4 }"));

        assertThat(sum.total()).isEqualTo(backlog("""
                version: 6 locks: 3 estimated: true
                observers { definition { name: 'old' } pending: 5 oldest: 40 runs: 5 failing: 2
                            examples: [{ failures: 9 }, { failures: 1 }] }
                observers { definition { name: 'new' } searching: true }"""));
    }

    private static BucketBacklog backlog(String text) throws Exception {
        return TextFormat.parse(text, BucketBacklog.class);
    }
}
