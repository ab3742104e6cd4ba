/** A node's time, which comes from its ticks and its surroundings. */
@NullMarked
package io.lhstore.core.time;

import org.jspecify.annotations.NullMarked;
