package io.starling.cluster.links;

/**
 * What the receiving end of a link tells the sending one.
 *
 * @param answered how many more asks have come
 * @param swampedSlots those for which it wants only urgent messages, by {@link SendQueue#bitOf}
 * @param pressed whether live messages queue on any link of its node
 */
public record Receipt(int answered, int swampedSlots, boolean pressed) {}
