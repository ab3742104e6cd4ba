/** The way of a request from its arrival to the leader that serves it, within two forwards. */
@NullMarked
package io.lhstore.core.routing;

import org.jspecify.annotations.NullMarked;
