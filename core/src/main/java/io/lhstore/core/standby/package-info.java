/** What a bucket's leader does on a standby: it copies its range from the source, and settles it at a promotion. */
@NullMarked
package io.lhstore.core.standby;

import org.jspecify.annotations.NullMarked;
