package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What needs no cluster. The address leads to a socket that never answers. */
class UsageTest {
    @TempDir
    Path folder;

    private ServerSocket silent;
    private Cli cli;

    @BeforeEach
    void listen() throws IOException {
        silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        cli = new Cli(folder, "127.0.0.1:" + silent.getLocalPort());
    }

    @AfterEach
    void stopListening() throws IOException {
        silent.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            statsu                        | did you mean status
            get                           | ROW
            get a --at yesterday          | yesterday
            get a --cluster a:b:c:        | a:b:c:
            put a                         | VALUE
            import missing.jsonl          | missing.jsonl: no such file
            restore .                     | not a backup
            cluster down --dir nowhere    | no cluster in
            cluster up --dir d --nodes 2  | 2 nodes cannot hold 3 replicas
            cluster up --dir d --set a=1  | unknown setting
            observers --cluster a:1 backfill x      | put --cluster after backfill
            observers --drop x backfill y           | put --drop after backfill
            cluster up --dir d --set tick-millis=1s | tick-millis takes a whole number
            init --bucket-size big        | not a size
            configure --bucket-size 256   | needs a unit
            configure --bucket-size 256B  | at least 16KiB
            certs --hosts db1:7400        | not a host
            """)
    void aMistakeGetsOneLineAndExitCode2(String arguments, String cause) {
        cli.run(arguments.split(" ")).fails(2, cause);
    }

    @Test
    void aClusterThatDoesNotAnswerIsExitCode3() {
        cli.run("get", "a", "--timeout", "500ms").fails(3);
        cli.piped("{\"row\":\"a\",\"value\":\"b\"}", "import", "-", "--timeout", "500ms")
                .fails(3, "nothing was imported");
    }

    @Test
    void helpHasExamples() {
        assertThat(cli.run("--help").ok()).contains("Examples:", "restore", "Exit codes");
        assertThat(cli.run("node", "drain", "--help").ok()).contains("lhstore node drain 4");
    }

    @Test
    void helpShowsTheLastCommandOfSeveralWords() {
        assertThat(cli.run("help", "hold", "create").ok()).contains("--for=");
        assertThat(cli.run("help").ok()).contains("Exit codes");
        cli.run("help", "hold", "make").fails(2, "no command 'make' (see lhstore hold --help)");
        cli.run("help", "make").fails(2, "no command 'make'");
    }

    @Test
    void bashCompletesCommands() throws Exception {
        Files.writeString(folder.resolve("completion"), cli.run("completion").ok());
        String script = "source completion; COMP_WORDS=(lhstore res); COMP_LINE='lhstore res'; COMP_CWORD=1;"
                + " _complete_lhstore; echo ${COMPREPLY[@]}";
        Process bash = new ProcessBuilder("bash", "-c", script)
                .directory(folder.toFile())
                .start();
        assertThat(bash.inputReader().readLine()).isEqualTo("restore");
    }

    @Test
    void theManualNamesEveryCommand() throws IOException {
        String manual = Files.readString(Path.of("../docs/commands.md"));
        assertThat(Main.commandLine("help").getSubcommands().keySet())
                .allSatisfy(name -> assertThat(manual).contains("`" + name));
    }
}
