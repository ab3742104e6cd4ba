/** The load generator: schedules operations, times them, and searches for the best rate. It knows no workload. */
@NullMarked
package io.lhstore.bench.load;

import org.jspecify.annotations.NullMarked;
