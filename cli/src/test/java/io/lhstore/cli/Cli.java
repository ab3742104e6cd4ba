package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs the program as a process of its own, against one cluster. */
record Cli(Path folder, String addresses) {
    record Result(int code, String out, String err) {
        /** Asserts success, and returns the standard output. */
        String ok() {
            assertThat(code).as(err).isZero();
            return out;
        }

        /** Asserts the exit code, and that the error, after any progress, is one line with these parts. */
        void fails(int expected, String... parts) {
            assertThat(code).as(out + err).isEqualTo(expected);
            assertThat(err.replaceAll("(?m)^(?!lhstore: ).* \\.\\.\\.\\n", ""))
                    .hasLineCount(1)
                    .startsWith("lhstore: ")
                    .doesNotContain("Exception");
            assertThat(parts).allSatisfy(part -> assertThat(err).contains(part));
        }
    }

    Result run(String... arguments) {
        return piped("", arguments);
    }

    Result piped(String input, String... arguments) {
        return finished(process(List.of(arguments)), input);
    }

    /** Runs the shell examples of a page of the manual, with these options on each command, and asserts success. */
    Result example(String page, String... options) throws IOException {
        String script = Pattern.compile("(?s)```sh\n(.*?)```")
                .matcher(Files.readString(Path.of("../docs", page)))
                .results()
                .map(example -> example.group(1))
                .collect(Collectors.joining());
        ProcessBuilder shell = process(List.of());
        String function =
                "program=(\"$@\"); lhstore() { \"${program[@]}\" \"$@\" %s; }\n".formatted(String.join(" ", options));
        shell.command().addAll(0, List.of("bash", "-ec", function + script, "bash"));
        Result result = finished(shell, "");
        result.ok();
        return result;
    }

    private Result finished(ProcessBuilder builder, String input) {
        try {
            Path streams = Files.createTempDirectory(folder, "streams");
            builder.redirectInput(
                            Files.writeString(streams.resolve("in"), input).toFile())
                    .redirectOutput(streams.resolve("out").toFile())
                    .redirectError(streams.resolve("err").toFile());
            Process process = builder.start();
            if (!process.waitFor(3, TimeUnit.MINUTES)) {
                process.destroyForcibly();
                throw new AssertionError("never ended: " + builder.command());
            }
            return new Result(process.exitValue(), read(streams.resolve("out")), read(streams.resolve("err")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    ProcessBuilder process(List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xmx512m",
                // Host names come from this file in the folder alone.
                "-Djdk.net.hosts.file=hosts",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
        builder.environment().put("LHSTORE_CLUSTER", addresses);
        builder.environment().remove("LHSTORE_TLS");
        builder.environment().remove("LHSTORE_LINK");
        return builder;
    }

    private static String read(Path file) throws IOException {
        return new String(Files.readAllBytes(file), UTF_8);
    }
}
