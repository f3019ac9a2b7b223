/** Owns the backup file, and copies a cluster to and from one through the client. */
@NullMarked
package io.starling.cli.backup;

import org.jspecify.annotations.NullMarked;
