/** A node's share in sweeps: which keys it goes through next, how fast, and what it tells the control group. */
@NullMarked
package io.lhstore.core.sweep;

import org.jspecify.annotations.NullMarked;
