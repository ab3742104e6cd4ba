/** The node as a whole: joining a cluster, reporting, recovery and upkeep. */
@NullMarked
package io.lhstore.core.node;

import org.jspecify.annotations.NullMarked;
