/** JSON over HTTP/1.1: connections and routes. Event loops move bytes; requests are parsed and answered on workers. */
@NullMarked
package io.starling.server.api.http;

import org.jspecify.annotations.NullMarked;
