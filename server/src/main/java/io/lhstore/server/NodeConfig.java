package io.lhstore.server;

import io.lhstore.client.Priority;
import io.lhstore.client.Store;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Member;
import io.lhstore.server.net.NetworkConfig;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's checked options. The member is its first loop, and the settings are those of each. */
record NodeConfig(
        Path data,
        Member self,
        List<String> seeds,
        Settings settings,
        MemoryBudget memory,
        NetworkConfig network,
        @Nullable Path tlsFolder,
        @Nullable InetSocketAddress probes) {
    int loops() {
        return Loops.count(self);
    }

    Member member(int loop) {
        return self.toBuilder()
                .setAddress(Loops.address(self.getAddress(), loop))
                .build();
    }

    LoopFolders folders() {
        return new LoopFolders(data);
    }

    /** A client of this node's cluster. */
    Store.Builder client() {
        Store.Builder builder =
                Store.builder().addresses(self.getAddress()).name("lhstore-job").priority(Priority.BATCH);
        return tlsFolder == null ? builder : builder.tls(tlsFolder);
    }
}
