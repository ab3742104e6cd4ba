package io.lhstore.server.os;

import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * Tells steady work, such as an import or a repair, from bursts. A loop's gaps spread a burst, but would hold steady work
 * to a quarter of a core.
 */
@NullMarked
final class Steadiness {
    /** The mean is over about so many {@linkplain Starvation#LOOK_MILLIS looks}, which is longer than a burst lasts in the gaps. */
    private static final int LOOKS = 25;

    /** Threads that want a core, for each loop. The same work wants one about three times as long in the gaps as outside. */
    private static final double STEADY_IN_GAPS = 0.8;

    private static final double STEADY_OUTSIDE = 0.25;

    private double wanting;
    private boolean steady;

    boolean isSteady(List<Starvation.Look> looks, int loops) {
        double now = (double) looks.stream().filter(Starvation.Look::wantsCore).count() / loops;
        wanting += (Math.min(1, now) - wanting) / LOOKS;
        steady = wanting > (steady ? STEADY_OUTSIDE : STEADY_IN_GAPS);
        return steady;
    }
}
