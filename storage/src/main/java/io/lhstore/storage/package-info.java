/**
 * A node's data folder, and the rows put together from their parts. From the bottom up, the packages are {@code os};
 * {@code log}, {@code spill} and {@code values}; {@code record}; {@code rocks}; {@code salvage}; {@code memory}; {@code rows}; and
 * {@code gc}.
 */
@NullMarked
package io.lhstore.storage;

import org.jspecify.annotations.NullMarked;
