/** A standby node's way to its source. */
@NullMarked
package io.lhstore.server.standby;

import org.jspecify.annotations.NullMarked;
