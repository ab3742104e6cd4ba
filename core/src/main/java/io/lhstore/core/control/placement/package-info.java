/** When the file splits, and where replicas and leaders belong. */
@NullMarked
package io.lhstore.core.control.placement;

import org.jspecify.annotations.NullMarked;
