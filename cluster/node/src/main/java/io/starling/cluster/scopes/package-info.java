/** The ports that confine a caller to one space, and the calls that manage spaces. It keeps no state of its own. */
@NullMarked
package io.starling.cluster.scopes;

import org.jspecify.annotations.NullMarked;
