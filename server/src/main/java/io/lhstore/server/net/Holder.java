package io.lhstore.server.net;

import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.rights.AnswerGuard;
import io.lhstore.protocol.rights.RequestGuard;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.Subjects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whoever has shown a certificate. All that it asks for and all that it is sent goes through here. */
public final class Holder {
    /** A node that this one has called, or anybody if there is no TLS. */
    static final Holder NODE = new Holder(Role.NODE, null, "");

    final Role role;
    /** Of its certificate, in hexadecimal. */
    final String serial;

    private final @Nullable Rights rights;
    private final @Nullable RequestGuard requests;
    private final @Nullable AnswerGuard answers;

    private Holder(Role role, @Nullable Rights rights, String serial) {
        this.role = role;
        this.rights = rights;
        this.serial = serial;
        requests = rights == null ? null : new RequestGuard(rights);
        answers = rights == null ? null : new AnswerGuard(rights);
    }

    /** Empty if the certificate that {@code Tls.describe} has so described names no role. */
    static Optional<Holder> of(String description) {
        String[] lines = description.split("\n", 2);
        return lines.length < 2
                ? Optional.empty()
                : Role.of(lines[0])
                        .map(role -> new Holder(role, null, lines[1]))
                        .or(() -> Subjects.rights(lines[0]).map(rights -> new Holder(Role.CLIENT, rights, lines[1])));
    }

    /**
     * A worker behind this link agent. It has no right that either lacks, and never a node's. An agent with limited rights
     * serves only workers that have the same.
     *
     * @param description of the worker's certificate, or empty if the agent vouches for it alone
     */
    Optional<Holder> worker(String description) {
        return (description.isEmpty() ? Optional.of(this) : of(description))
                .filter(worker -> rights == null || rights.equals(worker.rights))
                .map(worker -> new Holder(
                        worker.role == Role.CLIENT || role == Role.CLIENT ? Role.CLIENT : Role.ADMIN,
                        worker.rights,
                        worker.serial));
    }

    /** The frame with the requests that go on. The others are answered. */
    Frame admit(Frame frame, Consumer<Frame> sender) {
        if (role == Role.NODE || (requests == null && !needsAdmin(frame))) {
            return frame;
        }
        Frame.Builder admitted = frame.toBuilder().clearRequests();
        Frame.Builder answered =
                Frame.newBuilder().setFromLoop(frame.getToLoop()).setSupportedLevel(FeatureLevel.SUPPORTED);
        for (Request request : frame.getRequestsList()) {
            Response.Builder answer = answer(request);
            if (answer == null) {
                admitted.addRequests(requests == null ? request : requests.confined(request));
            } else if (request.getId() != 0) {
                answered.addResponses(answer.setId(request.getId()));
            }
        }
        if (answered.getResponsesCount() > 0) {
            sender.accept(answered.build());
        }
        return admitted.build();
    }

    private Response.@Nullable Builder answer(Request request) {
        if (role == Role.CLIENT && needsAdmin(request)) {
            return forbidden("this needs the admin certificate, not the client one");
        } else if (request.getAdmin().getConfigure().getRevokeList().contains(serial)) {
            return forbidden("a certificate can't revoke itself: issue another admin certificate, and use that");
        }
        return requests == null ? null : requests.answer(request);
    }

    static Response.Builder forbidden(String reason) {
        return Response.newBuilder().setCode(Response.Code.FORBIDDEN).setDetail(reason);
    }

    private static boolean needsAdmin(Frame frame) {
        for (int i = 0; i < frame.getRequestsCount(); i++) {
            if (needsAdmin(frame.getRequests(i))) {
                return true;
            }
        }
        return false;
    }

    private static boolean needsAdmin(Request request) {
        return Operation.of(request).access() != Operation.Access.CLIENT;
    }

    /** The frame without the names of rows that it may not read. */
    Frame shown(Frame frame) {
        Frame.Builder shown = null;
        for (int i = 0; answers != null && i < frame.getResponsesCount(); i++) {
            Response response = answers.shown(frame.getResponses(i));
            if (!response.equals(frame.getResponses(i))) {
                shown = (shown == null ? frame.toBuilder() : shown).setResponses(i, response);
            }
        }
        return shown == null ? frame : shown.build();
    }

    /** The same for a sentence. */
    public String shown(String text) {
        return answers == null ? text : answers.shown(text);
    }

    public boolean readsAll() {
        return rights == null || rights.readsAll();
    }
}
