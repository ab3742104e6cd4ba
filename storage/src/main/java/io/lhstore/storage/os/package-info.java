/** What storage needs of Linux: files and syncs, the page cache, and thread priorities. */
@NullMarked
package io.lhstore.storage.os;

import org.jspecify.annotations.NullMarked;
