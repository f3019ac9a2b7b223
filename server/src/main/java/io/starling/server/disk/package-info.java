/** A node's data folder, and the real Disk inside it. It reads only the folder's identity, and every call blocks. */
@NullMarked
package io.starling.server.disk;

import org.jspecify.annotations.NullMarked;
