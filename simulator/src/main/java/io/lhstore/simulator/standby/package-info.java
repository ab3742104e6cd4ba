/** A second cluster that follows the first, and the check of all that it shows. */
@NullMarked
package io.lhstore.simulator.standby;

import org.jspecify.annotations.NullMarked;
