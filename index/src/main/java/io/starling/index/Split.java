package io.starling.index;

/**
 * One of a series of lines that divide a region, each through a part that the earlier ones left.
 *
 * @param part 0 for the whole region. The n-th line, from 0, leaves the parts 2n + 1 below it and 2n + 2 above.
 * @param firstE7 the first longitude of the east half, or the first latitude of the north half
 * @param lowerShare how much of the part's cost lies west or south of the line
 */
public record Split(int part, boolean byLongitude, int firstE7, double lowerShare) {}
