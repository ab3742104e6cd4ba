package io.lhstore.server.os;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Judges, by regular looks at some threads, whether spare cores are too few for them. */
final class Starvation {
    static final int LOOK_MILLIS = 200;

    /** It is over once no thread has been short of a core for so many looks. */
    static final int CALM_LOOKS = 15;

    /** Of a core. It is what their nice level gives them beside one busy thread. */
    private static final double LEAST_SHARE = 0.25;

    /** Threads that compete for cores, and still get less than this, would starve at once if they stopped. */
    private static final double AMPLE_SHARE = 0.5;

    /** Of those shares, for threads that have minutes for their work. With more, a merge would take what the commits need. */
    private static final double PATIENT_PART = 0.3;

    /** A short burst of other work is what they should wait out, so they may fall behind their share by this much. */
    private static final double MOST_OWED_MILLIS = 150;

    record Look(int thread, boolean wantsCore, long ranMillis) {
        private static final int MILLIS_PER_TICK = 10;

        /** From the thread's {@code stat} in /proc. */
        static Look parse(String stat) {
            String[] afterName = LinuxThread.fieldsAfterName(stat);
            return new Look(
                    Integer.parseInt(stat.substring(0, stat.indexOf(' '))),
                    afterName[0].equals("R"),
                    (Long.parseLong(afterName[11]) + Long.parseLong(afterName[12])) * MILLIS_PER_TICK);
        }
    }

    private final Map<Integer, Look> lastLooks = new HashMap<>();
    private final Map<Integer, Double> owedMillis = new HashMap<>();
    private int calmLooks = CALM_LOOKS;

    /** It then threatens for as long as after a true shortage. */
    void presume() {
        calmLooks = 0;
    }

    boolean threatens(List<Look> looks, boolean patient) {
        double share = (calmLooks < CALM_LOOKS ? AMPLE_SHARE : LEAST_SHARE) * (patient ? PATIENT_PART : 1);
        double dueMillis = LOOK_MILLIS * share;
        calmLooks = Math.min(calmLooks + 1, CALM_LOOKS);
        for (Look look : looks) {
            Look last = lastLooks.put(look.thread, look);
            double owed = last != null && last.wantsCore && look.wantsCore
                    ? owedMillis.getOrDefault(look.thread, 0.0) + dueMillis - (look.ranMillis - last.ranMillis)
                    : 0;
            owedMillis.put(look.thread, Math.clamp(owed, 0, MOST_OWED_MILLIS));
            if (owed >= MOST_OWED_MILLIS) {
                calmLooks = 0;
            }
        }
        return calmLooks < CALM_LOOKS;
    }
}
