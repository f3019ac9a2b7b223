package io.starling.cluster.tickets;

import com.google.protobuf.ByteString;

/** A failed write, as a packed row. */
public record Owed(int shard, ByteString row) {}
