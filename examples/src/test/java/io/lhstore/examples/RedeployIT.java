package io.lhstore.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.recipes.Counter;
import io.lhstore.server.LocalCluster;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The packaged client in a class loader of its own, as an application server deploys it. */
@NullMarked
@Timeout(300)
class RedeployIT {
    /** Starts each kind of thread that the client has. */
    public static final class Application implements BiConsumer<String, Path> {
        @Override
        public void accept(String address, Path tls) {
            try (Store store = Store.builder()
                    .addresses(address)
                    .tls(tls)
                    .timeout(Duration.ofMinutes(2))
                    .connect()) {
                CompletableFuture<Key> observed = new CompletableFuture<>();
                store.observers().define("pages", "body");
                try (var _ = store.observers().run("pages", 1, (tx, key) -> observed.complete(key))) {
                    store.transactAsync(tx -> {
                                tx.put(Key.of("page", "body"), new byte[4000]);
                                new Counter(store, "pages").add(tx, 1);
                                return null;
                            })
                            .join();
                    observed.join();
                }
            }
        }
    }

    /** Any thread or thread-local of the client would keep the loader. */
    @Test
    void aClosedStoreLetsItsClassLoaderGo(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).tls())) {
            WeakReference<ClassLoader> loader = deploy(
                    cluster.addresses().replace("127.0.0.1", "localhost"),
                    cluster.tlsFolder("admin").orElseThrow());

            for (int tries = 0; tries < 100 && !loader.refersTo(null); tries++) {
                Thread.sleep(100);
                // Unlike System.gc, this also empties the JDK's soft caches, which may name a class that it last met.
                assertThatThrownBy(() -> Arrays.sort(new long[1 << 30])).isInstanceOf(OutOfMemoryError.class);
            }
            assertThat(loader.get()).isNull();
        }
    }

    @SuppressWarnings("unchecked")
    private static WeakReference<ClassLoader> deploy(String address, Path tls) throws Exception {
        URL[] path = {
            Path.of("../client/target/lhstore-client-all.jar").toUri().toURL(),
            Application.class.getProtectionDomain().getCodeSource().getLocation()
        };
        ClassLoader before = Thread.currentThread().getContextClassLoader();
        try (URLClassLoader loader = new URLClassLoader(path, ClassLoader.getPlatformClassLoader())) {
            Thread.currentThread().setContextClassLoader(loader);
            var application = (BiConsumer<String, Path>) loader.loadClass(Application.class.getName())
                    .getConstructor()
                    .newInstance();
            application.accept(address, tls);
            return new WeakReference<>(loader);
        } finally {
            Thread.currentThread().setContextClassLoader(before);
        }
    }
}
