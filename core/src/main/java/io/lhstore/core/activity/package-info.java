/** What a node has lately done, for {@code top} and the console. */
@NullMarked
package io.lhstore.core.activity;

import org.jspecify.annotations.NullMarked;
