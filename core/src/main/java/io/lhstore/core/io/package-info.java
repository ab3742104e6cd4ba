/** What a node needs from the world around it. The server and the simulator each supply all of it. */
@NullMarked
package io.lhstore.core.io;

import org.jspecify.annotations.NullMarked;
