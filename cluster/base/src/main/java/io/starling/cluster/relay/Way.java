package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import org.jspecify.annotations.Nullable;

/** Where some parcels go, and with what precedence. */
record Way(Address to, Traffic precedence) {
    Way {
        precedence = precedence.precedence();
    }

    /** Spelled out for the same reason as {@link Address#equals}. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Way way && precedence == way.precedence && to.equals(way.to);
    }

    @Override
    public int hashCode() {
        return to.hashCode();
    }
}
