/** How slow disks and links are, for those who must tell slow from dead. */
@NullMarked
package io.lhstore.core.pace;

import org.jspecify.annotations.NullMarked;
