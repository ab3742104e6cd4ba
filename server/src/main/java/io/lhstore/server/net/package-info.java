/** A node's connections to clients and peers. All state here belongs to the node's thread. */
@NullMarked
package io.lhstore.server.net;

import org.jspecify.annotations.NullMarked;
