/** Owns the verdict on a history. Written from the public documents, it shares no code with the server. */
@NullMarked
package io.starling.verify.check;

import org.jspecify.annotations.NullMarked;
