/** What a gateway and a region host say to each other of the parts of queries, and its packed form. No clock or I/O. */
@NullMarked
package io.starling.cluster.parts;

import org.jspecify.annotations.NullMarked;
