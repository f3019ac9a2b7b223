package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;

/** Where some parcels go, and with what precedence. */
record Way(Address to, Traffic precedence) {
    Way {
        precedence = precedence.precedence();
    }
}
