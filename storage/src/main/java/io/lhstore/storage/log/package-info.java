/** The write-ahead log that all groups of a node share, in segment files. */
@NullMarked
package io.lhstore.storage.log;

import org.jspecify.annotations.NullMarked;
