/** Starts and stops one node: its folder, heap, threads, sockets and public interfaces. Only here are the JVM's own settings touched, or the process ended. */
@NullMarked
package io.starling.server.process;

import org.jspecify.annotations.NullMarked;
