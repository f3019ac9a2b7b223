package io.starling.client.internal.writes;

import java.util.ArrayList;
import java.util.List;

/** The requests that have carried one batch, and then its retries. */
final class Attempts {
    record Attempt(String gateway, long number) {}

    private final List<Attempt> sent = new ArrayList<>(1);
    private boolean lostWrites;

    void onSent(String gateway, long number) {
        sent.add(new Attempt(gateway, number));
    }

    /** Some write has ended without an outcome, so the gateways must go on counting it. */
    void onDropped() {
        lostWrites = true;
    }

    /** Once no write is left to retry: those that a later one has made good. */
    List<Attempt> madeGood() {
        return lostWrites || sent.size() < 2 ? List.of() : sent.subList(0, sent.size() - 1);
    }
}
