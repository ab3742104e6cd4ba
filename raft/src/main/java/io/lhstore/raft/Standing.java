package io.lhstore.raft;

import io.lhstore.protocol.wire.RaftMessage;

/** How far a replica's word can be relied on, from least to most. Every vote and acknowledgement carries it. */
enum Standing {
    /** It has not answered, or the question may be older than its start. */
    VOID,

    /**
     * Its disk is known to lack what an earlier one may have held, and it has not been proven since. Survives restarts. Also
     * the word of one of too few voters, in a configuration that the group may have left. It is part of no ordinary quorum.
     */
    EMPTIED,
    /** Nothing is known to be lost, but the disk that it started on could be an old copy. */
    RESTARTED,
    /** It has forgotten nothing that matters. */
    PROVEN;

    /** For a message that {@link Raft#weigh} has seen. */
    static Standing of(RaftMessage sender) {
        if (sender.getOldestConfiguration() != 0) {
            return EMPTIED;
        }
        return sender.getProven() ? PROVEN : sender.getEmptied() ? EMPTIED : RESTARTED;
    }

    boolean isIntact() {
        return this == RESTARTED || this == PROVEN;
    }

    RaftMessage.Builder sign(RaftMessage.Builder message) {
        return message.setProven(this == PROVEN).setEmptied(this == EMPTIED);
    }
}
