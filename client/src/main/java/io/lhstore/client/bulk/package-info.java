/** The quick way for {@code import} to write many keys that need not commit together. */
@NullMarked
package io.lhstore.client.bulk;

import org.jspecify.annotations.NullMarked;
