package io.lhstore.server;

import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Member;
import io.lhstore.server.net.NetworkConfig;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's checked options. */
record NodeConfig(
        Path data,
        Member self,
        List<String> seeds,
        Settings settings,
        MemoryBudget memory,
        NetworkConfig network,
        @Nullable Path tlsFolder) {}
