/** The seeded clock, network, disks and machines that stand in for the real ones. Everything runs on one thread. */
@NullMarked
package io.lhstore.simulator.world;

import org.jspecify.annotations.NullMarked;
