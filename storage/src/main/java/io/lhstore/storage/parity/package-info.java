/** Repairs small damage to the files that a node can't start without, and that no peer has. */
@NullMarked
package io.lhstore.storage.parity;

import org.jspecify.annotations.NullMarked;
