package io.lhstore.server.net;

import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.Tls;
import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/** What the holder of a certificate may send. Without TLS, everybody counts as a node. */
public enum Role {
    NODE,
    ADMIN,
    CLIENT;

    /** The subject of this role's certificates. */
    public X500Principal subject() {
        return Tls.subject(toString());
    }

    static Optional<Role> of(X509Certificate certificate) {
        return Stream.of(values())
                .filter(role -> role.subject().equals(certificate.getSubjectX500Principal()))
                .findFirst();
    }

    /**
     * The role of a worker whose link agent has this one: the lesser of the two, and never a node's.
     *
     * @param subject of the worker's certificate, or empty if the agent vouches for it alone
     */
    Optional<Role> ofWorker(String subject) {
        return Stream.of(values())
                .filter(role -> subject.isEmpty()
                        ? role == this
                        : role.subject().getName().equals(subject))
                .map(role -> role == CLIENT || this == CLIENT ? CLIENT : ADMIN)
                .findFirst();
    }

    /** Only a node may send more than the cluster's id, a loop and requests that nobody has forwarded. */
    boolean maySend(Frame frame) {
        if (this == NODE) {
            return true;
        }
        // Comparing sizes also covers every field that is added to a frame later.
        Frame.Builder plain = Frame.newBuilder().setCluster(frame.getCluster()).addAllRequests(frame.getRequestsList());
        if (frame.hasToLoop()) {
            plain.setToLoop(frame.getToLoop());
        }
        return plain.build().getSerializedSize() == frame.getSerializedSize()
                && frame.getRequestsList().stream().allMatch(request -> request.getForwards() == 0);
    }

    /** The frame with the requests that this role may make. The others are answered. */
    Frame withoutForbidden(Frame frame, Consumer<Frame> answer) {
        if (this != CLIENT || frame.getRequestsList().stream().allMatch(this::mayAsk)) {
            return frame;
        }
        Frame.Builder allowed = frame.toBuilder().clearRequests();
        Frame.Builder refusals = Frame.newBuilder().setFromLoop(frame.getToLoop());
        for (Request request : frame.getRequestsList()) {
            if (mayAsk(request)) {
                allowed.addRequests(request);
            } else {
                refusals.addResponses(Response.newBuilder()
                        .setId(request.getId())
                        .setCode(Response.Code.FORBIDDEN)
                        .setDetail("this needs the admin certificate, not the client one"));
            }
        }
        answer.accept(refusals.build());
        return allowed.build();
    }

    private boolean mayAsk(Request request) {
        return this != CLIENT || Operation.of(request).access() == Operation.Access.CLIENT;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
