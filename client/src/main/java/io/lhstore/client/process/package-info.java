/** What all stores in a JVM share, apart from the network: its name, and the threads for callers' functions. */
@NullMarked
package io.lhstore.client.process;

import org.jspecify.annotations.NullMarked;
