/** Routing, timestamps, commits and retries as one single-threaded state machine. It reads no clock and touches no thread or socket, so a simulator can run it. Not public API. */
@NullMarked
package io.lhstore.client.engine;

import org.jspecify.annotations.NullMarked;
