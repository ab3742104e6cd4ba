/** A real cluster for users' own tests. */
@NullMarked
package io.lhstore.testing;

import org.jspecify.annotations.NullMarked;
