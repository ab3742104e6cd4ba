package io.lhstore.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Tally;
import io.lhstore.bench.workload.Verdict;
import java.io.PrintWriter;

/** A workload's figures and the outcome of its checks. */
public record Report(String workload, long seed, Measurement measurement, Verdict verdict) {
    private static final int CHECK_FAILED = 1;
    private static final int UNAVAILABLE = 3;

    /** Returns the exit code. */
    int print(PrintWriter out, boolean json) {
        out.println(
                json
                        ? toJson().toPrettyString()
                        : "%s, seed %d: %s%n%s".formatted(workload, seed, measurement, verdict));
        out.flush();
        if (!verdict.passed()) {
            return CHECK_FAILED;
        }
        return measurement.total().failed() > 0 || verdict.unaudited() != null ? UNAVAILABLE : 0;
    }

    private ObjectNode toJson() {
        var mapper = new ObjectMapper();
        Tally total = measurement.total();
        ObjectNode report = mapper.createObjectNode()
                .put("workload", workload)
                .put("seed", seed)
                .put("seconds", measurement.timeline().size())
                .put("perSecond", measurement.perSecond());
        describe(total, report).put("firstFailure", measurement.firstFailure());
        if (total.serverCpuNanos() > 0) {
            report.put("serverCpuMicrosPerCommit", measurement.serverCpuMicrosPerCommit());
        }
        report.set("verdict", mapper.valueToTree(verdict));
        var timeline = report.putArray("timeline");
        measurement.timeline().forEach(second -> describe(second, timeline.addObject()));
        return report;
    }

    private static ObjectNode describe(Tally tally, ObjectNode into) {
        return into.put("committed", tally.committed())
                .put("failed", tally.failed())
                .put("dropped", tally.dropped())
                .put("p50Millis", tally.millisAt(50))
                .put("p99Millis", tally.millisAt(99))
                .put("p999Millis", tally.millisAt(99.9))
                .put("maxMillis", tally.maxMillis())
                .put("retries", tally.retries())
                .put("mostRetries", tally.mostRetries());
    }
}
