/** Folds the encoded changes of a result into one, for hosts and gateways alike. It keeps no result, and does no I/O. */
@NullMarked
package io.starling.cluster.changes;

import org.jspecify.annotations.NullMarked;
