package io.starling.cluster.ledger;

/** What tells one batch from all others. */
record BatchName(long writer, long number) {}
