/**
 * The link agent's logic, and the trunks that join it to workers and nodes. Only {@link
 * io.lhstore.transport.link.TrunkChannel} knows of sockets and threads, so the simulator runs the rest. Not public API.
 */
@NullMarked
package io.lhstore.transport.link;

import org.jspecify.annotations.NullMarked;
