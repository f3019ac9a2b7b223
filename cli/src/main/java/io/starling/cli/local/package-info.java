/** A cluster of node processes on this machine, kept in one folder. */
@NullMarked
package io.starling.cli.local;

import org.jspecify.annotations.NullMarked;
