package io.lhstore.server;

import io.lhstore.backup.NodeErrands;
import io.lhstore.core.io.Surroundings;
import io.lhstore.protocol.wire.Activity;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.server.monitor.LiveProcess;
import io.lhstore.server.output.NodeOutput;
import io.lhstore.server.standby.SourceLink;
import io.lhstore.transport.Tls;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a real node's process adds to the node: its figures, errands, and a watch on the certificates and on damaged data. */
record ProcessSurroundings(
        LiveProcess process,
        NodeErrands errands,
        SourceLink source,
        DamagedDataWatch damagedData,
        @Nullable Tls tls) implements Surroundings {
    private static final Duration NOTICE = Duration.ofDays(30);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    @Override
    public Response.Builder run(Errand errand) {
        return errands.ask(errand);
    }

    @Override
    public void carry(ClusterJob job) {
        errands.carry(job);
    }

    @Override
    public void askSource(StandbyPlan.Source wanted, Request request, Consumer<Response> answer) {
        source.ask(wanted, request, answer);
    }

    @Override
    public List<String> warnings() {
        List<String> warnings = new ArrayList<>(damagedData.warnings());
        if (tls != null) {
            Instant soon = Instant.now().plus(NOTICE);
            Instant own = tls.certificate().getNotAfter().toInstant();
            if (own.isBefore(soon)) {
                warnings.add("its certificate expires at " + own + ": renew it");
            }
            tls.callerExpiry()
                    .filter(end -> end.isBefore(soon) && !end.equals(own))
                    .ifPresent(end -> warnings.add("a caller's certificate expires at " + end + ": renew it"));
        }
        return warnings;
    }

    @Override
    public Activity.Load load() {
        return process.load();
    }

    @Override
    public long busyMicros() {
        return process.busyMicros();
    }

    @Override
    public long socketQueueMillis() {
        return process.socketQueueMillis();
    }

    /** From the node's loop. */
    @Override
    public long runningMicros() {
        return THREADS.getCurrentThreadCpuTime() / 1000;
    }

    @Override
    public int linkAgents() {
        return process.linkAgents();
    }

    @Override
    public int clients() {
        return process.clients();
    }

    @Override
    public Segments segments() {
        return process.segments();
    }

    @Override
    public String caller(long connection) {
        return process.caller(connection);
    }

    static Map<String, Long> metrics(@Nullable Tls tls) {
        Map<String, Long> metrics = new TreeMap<>();
        metrics.put("output_lines_dropped_total", NodeOutput.droppedLines());
        if (tls != null) {
            metrics.put(
                    "certificate_expiry_seconds",
                    tls.certificate().getNotAfter().toInstant().getEpochSecond());
            tls.callerExpiry().ifPresent(end -> metrics.put("caller_certificate_expiry_seconds", end.getEpochSecond()));
        }
        return metrics;
    }

    @Override
    public boolean hasNewAddress() {
        return Boolean.getBoolean(NodeJvm.NEW_ADDRESS);
    }
}
