/**
 * Owns the demo: a throwaway cluster, a small city on it, and the controls that only the demo's map has. It listens on
 * loopback only, and touches no process or folder but its own.
 */
@NullMarked
package io.starling.cli.demo;

import org.jspecify.annotations.NullMarked;
