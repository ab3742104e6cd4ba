/** The leaders' side of observers: handing a bucket's pending notifications to workers, and taking them back. */
@NullMarked
package io.lhstore.core.observe;

import org.jspecify.annotations.NullMarked;
