package io.lhstore.client.process;

import io.lhstore.protocol.request.ClientTag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What a store tells the nodes of itself, unless it is given a name. */
public final class ThisProgram {
    public static final ClientTag TAG =
            new ClientTag(name(), host() + "/" + ProcessHandle.current().pid(), false);

    private ThisProgram() {}

    /** The main class or the jar, and never an argument, which may be a secret. */
    private static String name() {
        String command = System.getProperty("sun.java.command", "") + " ";
        String main = command.substring(0, command.indexOf(' '));
        String name = main.substring(main.lastIndexOf(main.endsWith(".jar") ? '/' : '.') + 1);
        return name.isEmpty() ? "java" : name;
    }

    /** The JDK would ask a name server, which may take seconds. */
    private static String host() {
        try {
            return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).get(0);
        } catch (IOException | RuntimeException notLinux) {
            return System.getenv().getOrDefault("HOSTNAME", System.getenv().getOrDefault("COMPUTERNAME", "?"));
        }
    }
}
