package io.lhstore.simulator.cluster;

/** What can go wrong. Each run draws a subset, since one kind of fault can hide what another would show. */
public enum Fault {
    /** Frames are lost, doubled, late and out of order. */
    BAD_WEATHER,
    /** Both ways or one way; frames are lost, or all arrive when it ends. */
    PARTITION,
    /** All that one node is sent for a while arrives again, seconds later. */
    ECHO,
    PAUSE,
    /** A node that only clients reach, and whose clock stands still, so it goes on thinking that it leads. */
    DELUSION,
    CRASH,
    /** Only the process ends, so its connections are reset. */
    KILL,
    /** The process hands over what it leads, and then ends. */
    SIGTERM,
    /** A live node's connections are reset, which the others take for its death. */
    FALSE_RESET,
    /** Every node at once. */
    POWER_LOSS,
    /** An append fails with nothing, part or all of it on the disk. */
    FAILED_WRITE,
    FULL_DISK,
    HUNG_DISK,
    EMPTY_DISK,
    /** Of several nodes of one group at once, perhaps all. The cluster must then answer rightly or not at all. */
    EMPTY_DISKS,
    OLD_DISK,
    /** In the log. */
    BIT_FLIP,
    /** Rows are lost from a table or a value file, also beside a machine that was destroyed. */
    ROT,
    /** A machine never comes back. */
    DESTRUCTION,
    CLOCK,
    WORKER_DEATH,
    WORKER_PAUSE,
    /** In the middle of its prewrites, all that a worker sends is held up. */
    WORKER_CUT_OFF,
    /** A node that is short of processor time, or has a slow disk, or whose frames are late. */
    SLOW_NODE,
    /** A node that crashes again soon after each start. */
    FLAPPING,
    /** Reports that call a sound node slow. */
    SLANDER,
    /** A node is away until it is benched. Then others restart or lose their disks, and it returns to only some. */
    ABSENCE
}
