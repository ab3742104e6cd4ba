package io.lhstore.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.Loss;
import io.lhstore.protocol.Timestamps;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SurvivingWritesTest {
    @Test
    void theDoubtBeginsAtTheBackupThoughTheLastRecoveryHadOnlySurvivors() {
        long backup = Timestamps.ofMillis(10_000);
        List<Loss> later = List.of(new Loss(1, 2, List.of(4), List.of(), 5, 60_000));

        assertThat(SurvivingWrites.doubtBegins(later, OptionalLong.of(backup))).hasValue(backup);
        assertThat(SurvivingWrites.doubtBegins(later, OptionalLong.empty())).hasValue(Timestamps.ofMillis(59_000));
    }
}
