/** Where a transaction's time goes, for {@code onSlow}. */
@NullMarked
package io.lhstore.client.engine.timing;

import org.jspecify.annotations.NullMarked;
