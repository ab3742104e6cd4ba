/** The process of {@code lhstore link}: its port, its threads and its metrics. */
@NullMarked
package io.lhstore.server.link;

import org.jspecify.annotations.NullMarked;
