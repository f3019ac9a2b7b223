/** Judges answers by what was sent and acknowledged. Shares no geometry or search code with the server. */
@NullMarked
package io.starling.bench.oracle;

import org.jspecify.annotations.NullMarked;
