/**
 * The real controller among modelled nodes. Without Raft, rows or a table for each node, one JVM holds thousands of
 * nodes and a million buckets.
 */
@NullMarked
package io.lhstore.simulator.control;

import org.jspecify.annotations.NullMarked;
