package io.starling.index;

/** A line through a region: the first longitude of its east half, or the first latitude of its north half. */
public record Split(boolean byLongitude, int firstE7) {}
