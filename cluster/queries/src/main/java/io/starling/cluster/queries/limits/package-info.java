/**
 * Owns the limits that hold for a whole gateway, however many actors answer its queries. These counts and a table of guesses are all that the
 * actors share. It uses no other package of the gateway.
 */
@NullMarked
package io.starling.cluster.queries.limits;

import org.jspecify.annotations.NullMarked;
