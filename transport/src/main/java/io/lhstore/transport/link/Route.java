package io.lhstore.transport.link;

/** One worker's way to one process through the agent, with its number on each of the two trunks. */
record Route(WorkerEnd worker, int atWorker, NodeEnd node, int atNode) {}
