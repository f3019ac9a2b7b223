/** One HTTP request and its response: the lane on which it is served, its body as it comes, and its lines as they go. */
@NullMarked
package io.starling.server.api.exchange;

import org.jspecify.annotations.NullMarked;
