/** How far old versions may be removed: the fence, the safe point, and the holds that keep them back. */
@NullMarked
package io.lhstore.core.control.retention;

import org.jspecify.annotations.NullMarked;
