/** Keys and values, which are any bytes, as text for people and as JSON Lines. */
@NullMarked
package io.lhstore.cli.text;

import org.jspecify.annotations.NullMarked;
