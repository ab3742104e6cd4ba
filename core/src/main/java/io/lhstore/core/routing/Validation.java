package io.lhstore.core.routing;

import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/** Checks a client's request before anything is done for it. */
final class Validation {
    /** Leaves the oracle a century of room. */
    private static final long LARGEST_TIMESTAMP = 1L << 62;

    private Validation() {}

    /** What is wrong with it, or null. */
    static @Nullable String problem(Request request) {
        return switch (request.getOperationCase()) {
            case TIMESTAMPS ->
                Integer.compareUnsigned(request.getTimestamps().getCount(), Limits.TIMESTAMP_BATCH) > 0
                        ? "at most " + Limits.TIMESTAMP_BATCH + " timestamps in one request"
                        : null;
            case ADMIN ->
                request.getAdmin().hasAdvanceOracle()
                                && !isTimestamp(request.getAdmin().getAdvanceOracle())
                        ? "not a timestamp"
                        : null;
            case GET, SCAN, PREWRITE, COMMIT, ROLLBACK, CHECK, RENEW, TURN -> keyedProblem(request);
            case FETCH_TABLE, INSPECT, OPERATION_NOT_SET -> null;
        };
    }

    private static @Nullable String keyedProblem(Request request) {
        if (request.hasScan() ? request.getKey().size() < Keys.POSITION_BYTES : !Keys.isValid(request.getKey())) {
            return "the key is malformed, or its row or column is over " + Limits.ROW_BYTES + " bytes";
        }
        if (!isTimestamp(request.getTimestamp()) || request.getBucket() < 0 || request.getForwards() < 0) {
            return "the timestamp, bucket or forward count is out of range";
        }
        if (request.hasPrewrite() && !Keys.isValid(request.getPrewrite().getPrimary())) {
            return "the primary key is malformed";
        }
        if (request.getPrewrite().getValue().size() > Limits.STORED_VALUE_BYTES) {
            return "the value is over " + Limits.VALUE_BYTES + " bytes";
        }
        long commit = request.getCommit().getCommit();
        if (request.hasCommit() && (!isTimestamp(commit) || commit <= request.getTimestamp())) {
            return "the commit timestamp must be above the start";
        }
        return null;
    }

    private static boolean isTimestamp(long timestamp) {
        return timestamp > 0 && timestamp < LARGEST_TIMESTAMP;
    }
}
