/** Plays incidents in miniature on actors of its own, so that the JVM compiles the real ones' code for those too. */
@NullMarked
package io.starling.cluster.node.rehearsal;

import org.jspecify.annotations.NullMarked;
