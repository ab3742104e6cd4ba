package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InheritedRulesTest {
    private static final String PAGES = "pages\t90d\tcontent\t";
    private static final String VISITS = "visits\t2s\t\tvisit:";

    @TempDir
    Path folder;

    @Test
    void aPromotionAndThenARestoreBringTheRulesAlongPaused() {
        String backup = folder.resolve("backup").toString();
        try (LocalCluster east = up("east");
                LocalCluster west = up("west");
                LocalCluster restored = up("restored")) {
            Cli source = new Cli(folder, east.addresses());
            Cli standby = new Cli(folder, west.addresses());
            source.run("expire", "set", "pages", "--after=90d", "--column-prefix=content")
                    .ok();
            source.run("expire", "set", "visits", "--after=2s", "--row-prefix=visit:")
                    .ok();
            standby.run("standby", "start", "--of", east.addresses()).ok();
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> standby.run("standby", "status").out().startsWith("following"));

            assertThat(standby.run("standby", "promote").ok())
                    .contains("paused, so run `lhstore expire resume`", "expire set pages --after 90d")
                    .doesNotContain("not copied");
            standby.run("put", "visit:1", "at", "noon").ok();
            standby.run("expire", "resume", "pages").ok();
            assertThat(standby.run("expire", "list").ok().lines())
                    .containsExactlyInAnyOrder(PAGES, VISITS + "\tpaused");
            assertThat(standby.run("status").out())
                    .contains("rule visits is paused")
                    .doesNotContain("rule pages is");
            standby.run("backup", backup).ok();

            Cli cli = new Cli(folder, restored.addresses());
            assertThat(cli.run("restore", backup).err()).contains("paused", "expire set pages", "expire set visits");
            assertThat(cli.run("expire", "list").ok().lines())
                    .containsExactlyInAnyOrder(PAGES + "\tpaused", VISITS + "\tpaused");
            cli.run("get", "visit:1", "at").ok();
            cli.run("expire", "resume").fails(2, "--all");
            cli.run("expire", "resume", "unknown").fails(1, "no expiry rule");
            cli.run("expire", "drop", "pages").ok();
            cli.run("expire", "resume", "--all").ok();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cli.run("get", "visit:1", "at").code() == 1);
            assertThat(cli.run("expire", "list").ok().lines()).containsExactly(VISITS);
            assertThat(cli.run("status").out()).doesNotContain("paused");
        }
    }

    private LocalCluster up(String name) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
    }
}
