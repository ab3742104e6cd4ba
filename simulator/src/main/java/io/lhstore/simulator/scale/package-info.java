/** A crawl in the proportions of a large cluster, for its latency and its cost. */
@NullMarked
package io.lhstore.simulator.scale;

import org.jspecify.annotations.NullMarked;
