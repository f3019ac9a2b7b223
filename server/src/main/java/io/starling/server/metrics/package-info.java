/** A node's metrics, in the form that Prometheus reads. */
@NullMarked
package io.starling.server.metrics;

import org.jspecify.annotations.NullMarked;
