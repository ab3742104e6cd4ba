/** Help for users' own crash tests. */
@NullMarked
package io.lhstore.client.testing;

import org.jspecify.annotations.NullMarked;
