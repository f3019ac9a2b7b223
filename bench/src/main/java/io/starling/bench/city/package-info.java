/** The simulated city. Every report and query is a function of the plan and the time. No clock or threads. */
@NullMarked
package io.starling.bench.city;

import org.jspecify.annotations.NullMarked;
