package io.lhstore.transport.link;

/** What a record on a {@link Trunk} says about its route. The ordinals are on the wire. */
public enum Kind {
    /** A whole frame. */
    FRAME,
    /** From a node: a piece of a long frame, with more to come. Whole frames may come in between. */
    PIECE,
    LAST_PIECE,
    /** From a worker: a frame of requests for timestamps, which the agent combines with others. */
    TIMESTAMPS,
    /** Begins a route. A worker names a process. The agent names the worker, and on a second line its certificate. */
    OPEN,
    /** From the agent: the node serves links, and frames may follow. Its body says what the agent offers. */
    OPENED,
    /** Ends the route. A worker that is told so sends its requests again, directly. */
    CLOSE,
    /** From the agent: the route has ended with the node's connection, for the reason given. */
    BROKEN,
    /** The agent answers it in kind. */
    PING,
    /** From the agent: the worker is behind, and gets no more pieces until {@link #RESUME}. */
    HOLD,
    RESUME,
    /** From a worker: the ids of requests whose answers are of no use to it one by one. See {@link AnswerSets}. */
    TOGETHER
}
