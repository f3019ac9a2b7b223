/** Runs actors on threads: the real Platform and Env. */
@NullMarked
package io.starling.server.runtime;

import org.jspecify.annotations.NullMarked;
