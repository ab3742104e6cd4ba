package io.lhstore.core.runtime;

import io.lhstore.protocol.wire.Impairment;

/**
 * The verdict on a node, which says what it may lead. The gravest that applies counts, and they are in that order. The
 * control group judges by reports, and each node by its table and by frames, so the two can differ for a moment. A wrong
 * verdict costs only time.
 */
public enum Health {
    SOUND,
    /** It is cold, or catching up. It keeps what it leads, and is handed no more for now. */
    SETTLING,
    /** It is late and saturated, and leads little until it is clear whether that helps. */
    OVERLOADED,
    /** It answers late. That may be no fault at all, so its buckets leave it by the table. */
    SLOW,
    /** Its disk is full or stuck, it has lost its row names, or it keeps falling silent. It gives up its groups without being told. */
    UNFIT,
    /** Its process has ended, is about to, or is not heard from. */
    DOWN;

    public static Health of(Impairment impairment) {
        return switch (impairment) {
            case UNIMPAIRED -> SOUND;
            case SLOW_CPU, SLOW_DISK, SLOW_NETWORK -> SLOW;
            case DISK_FULL, DISK_STUCK, FLAPPING, NAMES_LOST, UNRECOGNIZED -> UNFIT;
        };
    }

    /** Whether it should lead anything. One that should not still votes, and leads a group that has no better leader. */
    public boolean isFit() {
        return compareTo(OVERLOADED) <= 0;
    }

    /** Whether it leads what the table gives it. */
    public boolean obeysTable() {
        return compareTo(SLOW) <= 0;
    }
}
