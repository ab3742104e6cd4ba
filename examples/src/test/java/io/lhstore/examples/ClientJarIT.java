package io.lhstore.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.server.LocalCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The packaged client beside an application's own, older protobuf and Netty, in either order on the class path. */
@Timeout(300)
class ClientJarIT {
    private static final String CLIENT = "../client/target/lhstore-client-all.jar";
    private static final String APPLICATION = """
            import io.lhstore.client.*;

            public class Application {
                public static void main(String[] arguments) {
                    io.netty.channel.epoll.Epoll.ensureAvailability();
                    io.lhstore.shaded.io.netty.channel.epoll.Epoll.ensureAvailability();
                    byte[] value = com.google.protobuf.StringValue.of("x".repeat(999)).toByteArray();
                    try (Store store = Store.builder().addresses(arguments[0]).tls(java.nio.file.Path.of(arguments[1])).connect()) {
                        store.transact(tx -> { tx.put(Key.of("row"), value); return null; });
                        System.out.println("read " + store.transact(tx -> tx.get(Key.of("row"))).get().length);
                    }
                    for (Class<?> own : new Class<?>[] {com.google.protobuf.Message.class, io.netty.channel.Channel.class}) {
                        System.out.println(own.getProtectionDomain().getCodeSource().getLocation());
                    }
                }
            }
            """;

    @TempDir
    Path folder;

    @Test
    void eachSideUsesItsOwnLibraries() throws Exception {
        Path source = Files.writeString(folder.resolve("Application.java"), APPLICATION);
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).tls())) {
            for (String protobuf : List.of("protobuf-java-3.25", "protobuf-java-4.32")) {
                List<String> jars;
                try (Stream<Path> all = Files.list(Path.of("target/own-libraries"))) {
                    jars = new ArrayList<>(all.map(Path::toString)
                            .filter(jar -> jar.contains("netty-") || jar.contains(protobuf))
                            .toList());
                }
                jars.add(protobuf.endsWith("3.25") ? jars.size() : 0, CLIENT);
                Process application = new ProcessBuilder(
                                Path.of(System.getProperty("java.home"), "bin", "java")
                                        .toString(),
                                "-cp",
                                String.join(File.pathSeparator, jars),
                                source.toString(),
                                cluster.addresses(),
                                cluster.tlsFolder("client").orElseThrow().toString())
                        .redirectErrorStream(true)
                        .start();
                assertThat(new String(application.getInputStream().readAllBytes(), UTF_8))
                        .contains("read 1002", protobuf, "netty-transport-4.1");
                assertThat(application.waitFor()).isZero();
            }
        }
    }
}
