/** What clients do in a run, and the checks of what they saw. */
@NullMarked
package io.lhstore.simulator.load;

import org.jspecify.annotations.NullMarked;
