package io.starling.cluster.ledger.table;

import io.starling.api.v1.StoredObject;

/** An object or the key of a mark, with its id as callers know it. */
public record Exported(int space, StoredObject stored) {}
