package io.lhstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.feed.FeedHealth;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedHealthTest {
    @ParameterizedTest
    @CsvSource({"search, --from 0", "backup:7, replaces it", "standby-0123456789abcdef-7, started again"})
    void theAdviceForAnEndedFeedFitsItsOwner(String name, String advice) {
        assertThat(new FeedHealth(name, 0, 0, 0, 0, "it was recovered", 0)
                        .warning()
                        .orElseThrow())
                .contains(advice);
    }
}
