/** The replicas on a node: each joins a Raft group to a state machine, and is moved, split and replayed here. */
@NullMarked
package io.lhstore.core.replica;

import org.jspecify.annotations.NullMarked;
