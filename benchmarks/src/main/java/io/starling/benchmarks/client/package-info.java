/** Times the client library by itself, against a gateway that makes up its replies. */
@NullMarked
package io.starling.benchmarks.client;

import org.jspecify.annotations.NullMarked;
