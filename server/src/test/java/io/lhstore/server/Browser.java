package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Headless Chromium. A test that needs it is skipped where it is not installed. */
record Browser(Path program, Path profile) {
    static Browser onPath(Path profile) {
        return Pattern.compile(":")
                .splitAsStream(System.getenv("PATH"))
                .map(folder -> Path.of(folder, "chromium"))
                .filter(Files::isExecutable)
                .findFirst()
                .map(program -> new Browser(program, profile))
                .orElseGet(() -> abort("chromium is not on the PATH"));
    }

    /** The document once its script has fetched and drawn. */
    String render(String url) {
        List<String> command = new ArrayList<>(List.of(
                program.toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + profile,
                "--virtual-time-budget=1000",
                "--dump-dom",
                url));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        try {
            Process process = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            String document = new String(process.getInputStream().readAllBytes(), UTF_8);
            process.onExit().join();
            return document;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
