/** A bucket leader's share in a restore. */
@NullMarked
package io.lhstore.core.txn.restore;

import org.jspecify.annotations.NullMarked;
