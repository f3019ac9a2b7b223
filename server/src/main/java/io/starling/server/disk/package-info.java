/** A node's data folder, and the real Disk inside it. */
@NullMarked
package io.starling.server.disk;

import org.jspecify.annotations.NullMarked;
