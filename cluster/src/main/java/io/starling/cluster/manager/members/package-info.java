/** Who the leader hears from, and so who is a member and in what health. */
@NullMarked
package io.starling.cluster.manager.members;

import org.jspecify.annotations.NullMarked;
