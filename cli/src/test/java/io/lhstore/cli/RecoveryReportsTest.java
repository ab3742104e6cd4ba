package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.cli.backup.RecoveryReports;
import io.lhstore.client.admin.Sweep;
import org.junit.jupiter.api.Test;

class RecoveryReportsTest {
    @Test
    void onlyASweepThatCanRunAgainIsPrintedAsACommand() {
        assertThat(RecoveryReports.undone(Sweep.Task.backfill("links").toString()))
                .contains("lhstore observers");
        assertThat(RecoveryReports.undone(Sweep.Task.rewind(7).toString())).doesNotContain("lhstore");
    }
}
