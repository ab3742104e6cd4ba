/**
 * Runs the production node and client logic in a simulated world. One seed decides the cluster, its settings, the
 * workload and the faults; the run then heals everything and checks every promise.
 */
@NullMarked
package io.lhstore.simulator;

import org.jspecify.annotations.NullMarked;
