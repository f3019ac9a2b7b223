/** Owns the demo: a throwaway cluster, a small city on it, and the controls that only the demo's map has. */
@NullMarked
package io.starling.cli.demo;

import org.jspecify.annotations.NullMarked;
