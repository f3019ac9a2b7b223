package io.starling.cluster.simulation;

/** What senders do with a write that has failed, for as long as the load lasts. */
enum Habit {
    FAILS_OVER,
    NEVER_FAILS_OVER,
    NEVER_RETRIES
}
