/** Starts and stops one node: its folder, threads, sockets and public interfaces. */
@NullMarked
package io.starling.server.process;

import org.jspecify.annotations.NullMarked;
