/** JSON over HTTP/1.1. Event loops only move bytes; each request is parsed and answered on a worker. */
@NullMarked
package io.starling.server.api.http;

import org.jspecify.annotations.NullMarked;
