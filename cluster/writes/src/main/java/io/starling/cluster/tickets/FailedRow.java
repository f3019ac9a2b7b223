package io.starling.cluster.tickets;

import com.google.protobuf.ByteString;

/** A failed write, as a packed row. */
public record FailedRow(int shard, ByteString row) {}
