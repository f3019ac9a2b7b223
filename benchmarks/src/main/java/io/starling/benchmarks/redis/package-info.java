/** Does the bench's job with Redis, by polling, as cheaply as Redis allows. Every doubt is decided in its favour. */
@NullMarked
package io.starling.benchmarks.redis;

import org.jspecify.annotations.NullMarked;
