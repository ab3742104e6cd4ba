package io.lhstore.protocol.request;

import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.Locale;

/**
 * The verdict on a request for which there is no room. Nothing of it has been done.
 *
 * @param code what the sender is to do about it
 * @param detail the same as the reason, for people
 */
public record Refusal(Reason reason, Code code, String detail) {
    /** What was short. Errors and metrics have these names, so they must not change. */
    public enum Reason {
        REQUESTS,
        BACKLOG,
        REPLICATION,
        LOCK_MEMORY,
        DISK_SPACE,
        DISK_RESERVE,
        PERMITS,
        BATCH,
        COORDINATOR,
        ANSWERS,
        WORKERS,
        CONNECTIONS,
        WAITING;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Refusal(Reason reason, String detail) {
        this(
                reason,
                reason == Reason.DISK_SPACE || reason == Reason.DISK_RESERVE ? Code.DISK_FULL : Code.OVERLOADED,
                detail);
    }

    public Response.Builder toResponse() {
        return Response.newBuilder().setCode(code).setReason(reason.label()).setDetail(detail);
    }
}
