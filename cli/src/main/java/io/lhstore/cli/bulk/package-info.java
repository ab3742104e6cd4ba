/** Many keys at once, through the public client: export, import, backup and restore. All of them stream. */
@NullMarked
package io.lhstore.cli.bulk;

import org.jspecify.annotations.NullMarked;
