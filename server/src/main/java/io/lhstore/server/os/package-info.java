/** What a node's process asks of the operating system and of its service manager. */
@NullMarked
package io.lhstore.server.os;

import org.jspecify.annotations.NullMarked;
