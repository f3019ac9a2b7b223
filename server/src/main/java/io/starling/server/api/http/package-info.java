/**
 * JSON over HTTP/1.1: connections and routes. Small requests of the critical path run on their event loop, and all else on
 * workers. It reaches the cluster through its ports only, and its only files are those of unread replies.
 */
@NullMarked
package io.starling.server.api.http;

import org.jspecify.annotations.NullMarked;
