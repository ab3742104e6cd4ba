/** What every experiment checks and reports. */
@NullMarked
package io.lhstore.lab.score;

import org.jspecify.annotations.NullMarked;
