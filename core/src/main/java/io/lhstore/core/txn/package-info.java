/** A bucket leader's side of Percolator: reads, prewrites, outcomes, lock resolution and turns. */
@NullMarked
package io.lhstore.core.txn;

import org.jspecify.annotations.NullMarked;
