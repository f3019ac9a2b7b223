/** Which nodes keep the ledger's copies, and how to send to them. It knows nothing of what a copy holds. */
@NullMarked
package io.starling.cluster.copies;

import org.jspecify.annotations.NullMarked;
