package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.cli.backup.RecoveryReports;
import io.lhstore.client.Key;
import io.lhstore.client.admin.Sweep;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.RowMarks;
import org.junit.jupiter.api.Test;

class RecoveryReportsTest {
    @Test
    void anInternalKeyIsNamedByTheKeyThatItIsAbout() {
        Key key = Key.of("page", "title");

        assertThat(RecoveryReports.text(key)).isEqualTo("(page, title)");
        assertThat(RecoveryReports.text(Key.decode(RowMarks.guard(key.encoded()))))
                .isEqualTo("(page, [whole row])");
        assertThat(RecoveryReports.text(Key.decode(Notices.trigger("links", key.encoded(), 7))))
                .isEqualTo("(page, title [observer links])");
    }

    @Test
    void onlyASweepThatCanRunAgainIsPrintedAsACommand() {
        assertThat(RecoveryReports.undone(Sweep.Task.backfill("links").toString()))
                .contains("lhstore observers");
        assertThat(RecoveryReports.undone(Sweep.Task.rewind(7).toString())).doesNotContain("lhstore");
    }
}
