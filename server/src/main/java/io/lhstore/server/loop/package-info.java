/** A node's threads: the one loop that owns its state, and the workers that block on the disk. */
@NullMarked
package io.lhstore.server.loop;

import org.jspecify.annotations.NullMarked;
