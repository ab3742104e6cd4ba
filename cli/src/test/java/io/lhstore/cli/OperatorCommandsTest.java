package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster's life, by the commands alone. */
class OperatorCommandsTest {
    @TempDir
    Path folder;

    private Cli cli;

    @AfterEach
    void stop() {
        LocalCluster.at(folder.resolve("d")).close();
    }

    @Test
    void aClusterIsStartedRepairedGrownShrunkAndRestarted() throws Exception {
        new Cli(folder, "")
                .run("cluster up --dir d --nodes 3 --buckets 5 --port 0 --memory 512MiB".split(" "))
                .ok();
        cli = new Cli(folder, Files.readString(folder.resolve("d/addresses")).strip());
        cli.run("put", "kept", "1").ok();
        cli.run("init").fails(2, "already");
        JsonNode status = status();
        assertThat(status.get("healthy").asBoolean()).isTrue();
        assertThat(status.fieldNames())
                .toIterable()
                .contains("buckets", "level", "splitPointer", "locks", "underReplicated");
        assertThat(status.get("forwards").fieldNames()).toIterable().contains("one", "two", "refusedThird");
        assertThat(status.at("/nodes/2").fieldNames())
                .toIterable()
                .contains("id", "address", "up", "replicas", "leaders", "bytes");
        assertThat(cli.run("status").ok()).contains("1 more node", "5 buckets: level 2, split pointer 1");
        assertThat(cli.run("locate", "kept").ok())
                .contains(cli.addresses().split(","))
                .containsOnlyOnce("leader");

        cli.run("put", "a\nb", "1").ok();
        cli.run("hold", "create", "audit", "--for", "1m").ok();
        assertThat(topWhileWriting(Key.of("a\nb"))).contains("a\\nb", "hold audit", "BUSY", "largest buckets");
        cli.run("delete", "a\nb").ok();
        cli.run("node", "ok-to-stop", "2").ok();
        assertThat(cli.run("node", "ok-to-stop", "2", "3").code()).isEqualTo(1);
        cli.run("node", "ok-to-stop", "--machine", status.at("/nodes/1/machine").asText())
                .ok();
        cli.run("node", "ok-to-stop", "--machine", "nowhere").fails(2, "on machine nowhere");
        cli.run("node", "ok-to-stop", "9").fails(2, "no node 9");
        cli.run("node", "ok-to-stop", "--zone", "nowhere").fails(2, "nowhere");
        assertThat(cli.run("configure", "--retention", "90s").ok()).contains("1m 30s", "256 MiB");
        cli.run("configure", "--bucket-size", "0").fails(2, "positive");
        cli.run("configure", "--replicas", "7").fails(2, "7 replicas need as many live storage nodes");
        cli.run("configure", "--set", "election-millis=900").fails(2, "election-millis can't change");
        assertThat(cli.run("configure", "--set", "early-split-bytes=1MiB").ok()).contains("early-split-bytes=1048576");
        await(now -> now.at("/settings/early-split-bytes").asLong() == 1 << 20);
        cli.run("maintenance", "on", "--for", "1h").ok();
        await(now -> now.get("maintenanceMillis").asLong() > 0);
        cli.run("maintenance", "off").ok();

        kill(2);
        assertThat(cli.run("node", "ok-to-stop", "1").out()).contains("not ok", "since node 2");
        Cli.Result away = cli.run("node", "ready", "2", "--wait", "500ms");
        assertThat(away.code()).isEqualTo(1);
        assertThat(away.out()).contains("not ready", "node 2 (");
        Cli.Result ailing = cli.run("status", "--check");
        assertThat(ailing.code()).isEqualTo(1);
        assertThat(ailing.out()).contains("NOT HEALTHY", "down", "0 more nodes");

        restartBesideNode2AndThenLoseNode3();

        // No bench came between the two deaths, so nothing shows that the restarted node 3 has lost no commit.
        kill(2);
        kill(3);
        cli.run("cluster", "start", "3", "--dir", "d").ok();
        cli.run("get", "kept", "--timeout", "3s").fails(3);
        assertThat(cli.run("status").ok()).contains("node trust");
        cli.run("node", "trust", "3").ok();
        assertThat(cli.run("get", "kept").ok()).isEqualTo("1\n");

        cli.run("cluster", "start", "2", "--dir", "d").ok();
        cli.run("node", "ready", "2", "--wait", "2m").ok();
        cli.run("cluster", "add", "--dir", "d").ok();
        await(now -> now.get("healthy").asBoolean() && now.get("nodes").size() == 4);
        cli.run("node", "drain", "9").fails(2, "9");
        cli.run("node", "drain", "127.0.0.1:1", "--wait").fails(2, "no node is at 127.0.0.1:1");
        assertThat(cli.run("node", "drain", status.at("/nodes/0/address").asText(), "--wait")
                        .ok())
                .isEqualTo("drained\n");
        try (Store store = Store.connect(cli.addresses())) {
            assertThat(store.admin().locate("kept".getBytes(UTF_8)).replicas()).noneMatch(replica -> replica.id() == 1);
        }
        await(now ->
                now.at("/nodes/0/replicas").asInt() == 0 && now.get("moving").asInt() == 0);
        assertThat(cli.run("verify").ok()).contains("1 keys", "0 problems");

        cli.run("node", "remove", "1").ok();
        await(now -> now.get("healthy").asBoolean() && now.get("nodes").size() == 3);

        cli.run("cluster", "down", "--dir", "d").ok();
        assertThat(cli.run("cluster", "up", "--dir", "d").ok())
                .doesNotContain(status.at("/nodes/0/address").asText())
                .contains(
                        status.at("/nodes/1/address").asText(),
                        status.at("/nodes/2/address").asText());
        assertThat(cli.run("get", "kept").ok()).isEqualTo("1\n");
    }

    /** Nodes forget a write after 10 s, however long the command takes to start. */
    private String topWhileWriting(Key key) {
        try (Store store = Store.connect(cli.addresses())) {
            var top = CompletableFuture.supplyAsync(() -> cli.run("top"), Thread::startVirtualThread);
            while (!top.isDone()) {
                store.transact(tx -> {
                    tx.put(key, new byte[1]);
                    return null;
                });
            }
            return top.join().ok();
        }
    }

    private void restartBesideNode2AndThenLoseNode3() throws Exception {
        await(now -> now.get("benched").asInt() > 0 && now.get("exposed").asInt() == 0);
        assertThat(cli.run("status").ok()).contains("with a replica benched");
        kill(3);
        cli.run("cluster", "start", "3", "--dir", "d").ok();
        assertThat(cli.run("get", "kept").ok()).isEqualTo("1\n");
        assertThat(cli.run("node", "trust", "--all").ok()).contains("none is trusted");

        kill(3);
        cli.run("cluster", "start", "2", "--dir", "d").ok();
        await(now -> now.get("benched").asInt() == 0
                && now.get("problems").toString().contains("`lhstore node trust --all --lost 3`"));
        cli.run("node", "trust").fails(2, "--all");
        cli.run("node", "trust", "2", "--lost", "3").fails(2, "--all");
        cli.run("node", "trust", "--all", "--lost", "1").fails(2, "not lost");
        assertThat(cli.run("node", "trust", "--all", "--lost", "3").ok())
                .containsSubsequence("old copy", "Empty its folder", "node 2 is trusted");
        assertThat(cli.run("get", "kept").ok()).isEqualTo("1\n");
        cli.run("cluster", "start", "3", "--dir", "d").ok();
        await(now -> now.get("healthy").asBoolean());
    }

    private void kill(int node) throws IOException {
        long pid = Long.parseLong(
                Files.readString(folder.resolve("d/node-" + node + "/pid")).strip());
        LocalCluster cluster = LocalCluster.at(folder.resolve("d"));
        assertThat(cluster.running(node).orElseThrow().pid()).isEqualTo(pid);
        cluster.kill(node);
    }

    private JsonNode status() throws IOException {
        return new ObjectMapper().readTree(cli.run("status", "--json").ok());
    }

    private void await(Predicate<JsonNode> condition) throws IOException {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        for (JsonNode status = status(); !condition.test(status); status = status()) {
            assertThat(Instant.now()).as("%s", status).isBefore(deadline);
        }
    }
}
