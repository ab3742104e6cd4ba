/** What a backup's files say, in every format, and how they are checked as they are read. */
@NullMarked
package io.lhstore.backup.format;

import org.jspecify.annotations.NullMarked;
