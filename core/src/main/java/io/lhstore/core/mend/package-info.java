/** Fills the holes in a node's rows from the other replicas, and helps those to fill theirs. See journal/mending.md. */
@NullMarked
package io.lhstore.core.mend;

import org.jspecify.annotations.NullMarked;
