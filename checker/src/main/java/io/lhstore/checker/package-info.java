/**
 * The history checker: judges what clients sent and got back against the promises. It knows nothing of the servers, and
 * uses no clock, thread or file, so the simulator and the runs on real processes share it.
 */
@NullMarked
package io.lhstore.checker;

import org.jspecify.annotations.NullMarked;
