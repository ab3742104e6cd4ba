/** The places that hold backups: flat sets of files in a folder or on S3. */
@NullMarked
package io.lhstore.backup.archive;

import org.jspecify.annotations.NullMarked;
