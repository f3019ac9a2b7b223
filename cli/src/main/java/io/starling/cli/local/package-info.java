/** A cluster of node processes on this machine, kept in one folder. It starts and signals them, and runs no node itself. */
@NullMarked
package io.starling.cli.local;

import org.jspecify.annotations.NullMarked;
