package io.lhstore.client.link;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How an engine reaches one process: by a route through the agent, or directly. */
final class Way {
    final String process;

    /** The addresses of the loops that the engine has sent to, and not closed. */
    final Set<String> loops = new LinkedHashSet<>();

    /** The frames that wait for the route to open. */
    final List<Frame> held = new ArrayList<>();

    /** The number of the route that has been asked for, or 0. */
    int route;

    boolean open;

    /** The node has sent something along this route. */
    boolean answered;

    /** Its last route failed, so frames don't wait for the next. */
    boolean doubted;

    long askAt = Long.MIN_VALUE;

    /** Frames follow a long one until then, which keeps their order. */
    long directUntil = Long.MIN_VALUE;

    /** When its turn for a connection of its own comes, if the trunk is lost and it has none. */
    long connectAt = Long.MIN_VALUE;

    long closeDirectAt = Long.MAX_VALUE;
    long usedAt;

    /** What has come of a long frame. */
    ByteString pieces = ByteString.EMPTY;

    private @Nullable String[] addresses = new String[1];

    Way(String process) {
        this.process = process;
    }

    String address(int loop) {
        if (loop < 0 || loop >= Loops.MOST) {
            return Loops.address(process, loop);
        }
        if (loop >= addresses.length) {
            addresses = Arrays.copyOf(addresses, loop + 1);
        }
        String address = addresses[loop];
        if (address == null) {
            address = Loops.address(process, loop);
            addresses[loop] = address;
        }
        return address;
    }
}
