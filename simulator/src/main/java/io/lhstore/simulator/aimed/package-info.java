/** Runs that are built around one situation, which random faults reach too seldom or end too soon. */
@NullMarked
package io.lhstore.simulator.aimed;

import org.jspecify.annotations.NullMarked;
