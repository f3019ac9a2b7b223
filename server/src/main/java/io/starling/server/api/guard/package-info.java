/** What both interfaces ask before they do work: who may, and whether there is memory for it. Safe for any thread. */
@NullMarked
package io.starling.server.api.guard;

import org.jspecify.annotations.NullMarked;
