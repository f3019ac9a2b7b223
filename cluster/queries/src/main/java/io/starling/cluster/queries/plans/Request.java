package io.starling.cluster.queries.plans;

/** A valid query as a caller has put it: what it searches for and, if it is a nearest one, from where. */
public record Request(Search search, int lonE7, int latE7) {}
