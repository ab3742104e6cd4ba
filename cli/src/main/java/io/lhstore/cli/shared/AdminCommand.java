package io.lhstore.cli.shared;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command for operators. */
public abstract class AdminCommand implements Callable<Integer> {
    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    /** Returns the exit code. */
    public abstract int run(Admin admin) throws IOException;

    @Override
    public Integer call() throws IOException {
        try (Store store = cluster.connect()) {
            return run(store.admin());
        }
    }
}
