/** The public API. Start at {@link io.lhstore.client.Store}. */
@NullMarked
package io.lhstore.client;

import org.jspecify.annotations.NullMarked;
