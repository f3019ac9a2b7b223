package io.starling.cluster.port;

/** All that a gateway offers to its public interfaces. */
public record Ports(WritePort writes, QueryPort queries, AdminPort admin, FencePort fences) {}
