/** What a load is made of: its traits, and the scenarios that set them. Plain values, with no map or clock. */
@NullMarked
package io.starling.bench.plan;

import org.jspecify.annotations.NullMarked;
