/** What all parts of one node share: its time, its outgoing frames, and its batched use of the disk. */
@NullMarked
package io.lhstore.core.runtime;

import org.jspecify.annotations.NullMarked;
