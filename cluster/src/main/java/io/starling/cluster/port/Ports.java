package io.starling.cluster.port;

/** All that a gateway offers to its public interfaces. Writes, queries and fences reach one space. */
public record Ports(WritePort writes, QueryPort queries, AdminPort admin, FencePort fences, SpacePort spaces) {}
