package io.lhstore.lab.peers;

import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.lhstore.bench.workload.Target;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** etcd with three members. Writers talk to the leader, and readers to all three. */
final class Etcd implements Deployment {
    private static final int MEMBERS = 3;
    private static final int CHANNELS_PER_MEMBER = 4;
    private static final Map<String, String> GO_SETTINGS = Map.of("GOGC", "400");
    private static final List<String> SETTINGS = List.of(
            "--logger=zap",
            "--log-level=error",
            "--quota-backend-bytes=34359738368",
            "--max-txn-ops=1000",
            "--max-request-bytes=8388608",
            "--snapshot-count=2000",
            // In 3.4 every read copies the write buffer, which this keeps small.
            "--backend-batch-limit=1000",
            "--election-timeout=5000",
            "--auto-compaction-retention=5m",
            "--experimental-backend-bbolt-freelist-type=map");

    private final Testbed host;
    private final Path programs;
    private final List<String> settings;
    private final List<ManagedChannel> channels = new ArrayList<>();

    /** {@code settings} are {@code flag=value} pairs that override the defaults here. */
    Etcd(Testbed host, Path programs, List<String> settings) {
        this.host = host;
        this.programs = programs;
        this.settings = settings;
    }

    @Override
    public Target start() {
        String cluster = IntStream.range(0, MEMBERS)
                .mapToObj(member -> "m" + member + "=" + url(MEMBERS + member))
                .collect(Collectors.joining(","));
        for (int member = 0; member < MEMBERS; member++) {
            List<Object> command = new ArrayList<>(List.of(
                    programs.resolve("etcd"),
                    "--name=m" + member,
                    "--initial-cluster=" + cluster,
                    "--listen-client-urls=" + url(member),
                    "--advertise-client-urls=" + url(member),
                    "--listen-peer-urls=" + url(MEMBERS + member),
                    "--initial-advertise-peer-urls=" + url(MEMBERS + member)));
            command.addAll(SETTINGS);
            settings.forEach(setting -> command.add("--" + setting));
            host.startServer(command, GO_SETTINGS);
        }
        for (int i = 0; i < MEMBERS * CHANNELS_PER_MEMBER; i++) {
            channels.add(Grpc.newChannelBuilderForAddress(
                            "127.0.0.1", host.port(i % MEMBERS), InsecureChannelCredentials.create())
                    .maxInboundMessageSize(Integer.MAX_VALUE)
                    .disableRetry()
                    .build());
        }
        return new EtcdTarget(host.await(this::channelsToLeader), channels);
    }

    @Override
    public List<Long> pids() {
        return host.serverPids();
    }

    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
        host.stopServers("KILL");
    }

    private List<ManagedChannel> channelsToLeader() {
        List<ManagedChannel> toLeader = channels.stream().filter(Etcd::leads).toList();
        if (toLeader.isEmpty()) {
            throw new IllegalStateException("etcd has no leader");
        }
        return toLeader;
    }

    private static boolean leads(ManagedChannel channel) {
        StatusResponse status = MaintenanceGrpc.newBlockingStub(channel).status(StatusRequest.getDefaultInstance());
        return status.getLeader() == status.getHeader().getMemberId();
    }

    private String url(int port) {
        return "http://127.0.0.1:" + host.port(port);
    }
}
