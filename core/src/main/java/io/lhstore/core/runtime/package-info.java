/** What all parts of one node share: its outgoing frames, what it knows of its peers, and its batched use of the disk. */
@NullMarked
package io.lhstore.core.runtime;

import org.jspecify.annotations.NullMarked;
