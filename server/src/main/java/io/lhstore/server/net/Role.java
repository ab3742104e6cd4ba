package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.transport.Tls;
import java.util.Locale;
import java.util.Optional;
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

    static Optional<Role> of(String subject) {
        return Stream.of(values())
                .filter(role -> role.subject().getName().equals(subject))
                .findFirst();
    }

    /** Only a node may send more than the cluster's id, a loop and requests that nobody has forwarded. */
    boolean maySend(Frame frame) {
        if (this == NODE) {
            return true;
        }
        // Comparing sizes also covers every field that is added to a frame later.
        Frame.Builder plain = Frame.newBuilder().setCluster(frame.getCluster());
        for (int i = 0; i < frame.getRequestsCount(); i++) {
            if (frame.getRequests(i).getForwards() != 0) {
                return false;
            }
            plain.addRequests(frame.getRequests(i));
        }
        if (frame.hasToLoop()) {
            plain.setToLoop(frame.getToLoop());
        }
        return plain.build().getSerializedSize() == frame.getSerializedSize();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
