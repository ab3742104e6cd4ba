package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Limits;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientCommandsTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Cli cli;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(3).set(Map.of("lock-expiry-millis", "600000")));
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aKeyIsWrittenReadAndDeleted() throws IOException {
        Files.writeString(folder.resolve("handle"), "not to be expanded");
        cli.run("put", "@handle", "007").ok();
        cli.run("put", "@handle", "balance", "-5").ok();
        assertThat(cli.run("get", "@handle").ok()).isEqualTo("007\n");
        assertThat(cli.run("list", "@handle").ok()).isEqualTo("\t007\nbalance\t-5\n");
        assertThat(cli.run("list", "@handle", "--backwards", "--limit", "1").ok())
                .isEqualTo("balance\t-5\n");
        assertThat(cli.run("list", "@handle", "--from", "balance").ok()).isEqualTo("balance\t-5\n");
        assertThat(cli.run("list", "@handle", "--to", "balance").ok()).isEqualTo("\t007\n");
        cli.run("delete", "@handle", "balance").ok();
        cli.run("get", "@handle", "balance").fails(1, "not found");
    }

    @Test
    void theLargestValueFitsAndALargerOneIsRefused() {
        String largest = "v".repeat(Limits.VALUE_BYTES);
        cli.piped(largest, "put", "large", "--file", "-").ok();
        cli.piped(largest + "v", "put", "large", "--file", "-").fails(2, "8 MiB");
        assertThat(cli.run("get", "large", "--raw").ok().equals(largest)).isTrue();
        cli.run("put", "r".repeat(Limits.ROW_BYTES + 1), "v").fails(2, "row");
    }

    @Test
    void aScriptReadsItsOwnWritesAndThePastStaysReadable() {
        String script = """
                \uFEFF# two transactions
                put txn 'a b' "Zürich\\t\\xff"
                list txn
                commit

                \uFEFFput txn 'a b' second
                get txn missing
                commit
                """;
        var lines = cli.piped(script.replace("\n", "\r\n"), "txn").ok().lines().toList();
        assertThat(lines).hasSize(4).startsWith("a b\tZürich\\t\\xff").contains("(not found)");
        String second = lines.getLast().replace("committed at ", "");
        assertThat(cli.run("list", "txn", "--at", second).ok()).isEqualTo("a b\tZürich\\t\\xff\n");
        assertThat(cli.run("get", "txn", "a b").ok()).isEqualTo("second\n");
        cli.run("get", "txn", "--at", Long.toString(Long.MAX_VALUE)).fails(2);
    }

    @Test
    void aByteThatIsNotUtf8RollsBackOnlyItsOwnTransaction() throws Exception {
        inShell("printf 'put latin a 1\\ncommit\\nput latin b \\351\\ncommit\\n' | \"$@\" txn")
                .fails(2, "line 3", "not UTF-8");
        assertThat(cli.run("list", "latin").ok()).isEqualTo("a\t1\n");
    }

    @Test
    void anArgumentMayHoldTheReplacementCharacterButNoByteThatBecomesIt() throws Exception {
        String replacement = " \"$(printf 'caf\\357\\277\\275')\"";
        String latin = " \"$(printf 'caf\\351')\"";
        inShell("\"$@\" put" + replacement + " '' stored").ok();
        inShell("\"$@\" put" + replacement + latin).fails(2, "not UTF-8");
        inShell("\"$@\" get" + latin).fails(2, "not UTF-8");
        assertThat(cli.piped("get caf\uFFFD", "txn").ok()).isEqualTo("stored\n");
    }

    /** For bytes that Java can't pass. The script's arguments start the program. */
    private static Cli.Result inShell(String script) throws Exception {
        ProcessBuilder builder = cli.process(List.of());
        builder.command().addAll(0, List.of("sh", "-c", script, "sh"));
        builder.environment().put("LC_ALL", "C.UTF-8");
        Process process = builder.start();
        String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
        return new Cli.Result(process.waitFor(), "", error);
    }

    @Test
    void aScriptThatIsCutShortOrWrongWritesNothing() {
        cli.piped("put unwritten a 1\n", "txn").fails(2, "without commit");
        cli.piped("put unwritten b 1\nput too many words here\ncommit\n", "txn").fails(2, "line 2");
        assertThat(cli.run("list", "unwritten").ok()).isEmpty();
    }

    @Test
    void aDeadWorkersLockIsShownBlocksAWriterAndIsSettledByItsHandle() {
        try (Store store = cluster.builder().connect()) {
            Transaction tx = store.begin();
            tx.put(Key.of("locked\u001b"), new byte[1]);
            String handle = Crashes.dieAt(tx, Crashes.Stage.ALL_LOCKS);
            assertThat(cli.run("locks").ok()).contains("locked\\x1b");
            cli.piped("put \"locked\\x1b\" 1\ncommit\n", "txn", "--timeout", "5s")
                    .fails(3);
            assertThat(cli.run("outcome", handle)).isEqualTo(new Cli.Result(1, "not committed\n", ""));
            cli.run("outcome", "nonsense").fails(2, "handle");
        }
    }
}
