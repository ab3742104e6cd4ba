/** One run's nodes and clients, what can go wrong with them, and a look inside. */
@NullMarked
package io.lhstore.simulator.cluster;

import org.jspecify.annotations.NullMarked;
