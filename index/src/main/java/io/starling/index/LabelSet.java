package io.starling.index;

/** One combination of tags and marks, shared by the objects that have it. */
final class LabelSet {
    final int number;

    /** The tags and marks as fields of a {@code Member}. */
    final byte[] encoded;

    final Tag[] tags;

    /** Where this set is in each of its tags' lists. */
    final int[] positions;

    /** The head of the list of its objects. */
    int firstSlot = SlotsByKey.NONE;

    int objects;

    /** The tags whose queries its objects visit, as of that version of {@link Matcher}'s picky filters. */
    Tag[] visitedTags;

    long visitedVersion;

    /** Whether it is on the list of sets to free if they are still empty after the settle. */
    boolean doomed;

    LabelSet(int number, byte[] encoded, Tag[] tags) {
        this.number = number;
        this.encoded = encoded;
        this.tags = tags;
        visitedTags = tags;
        positions = new int[tags.length];
    }

    /** Returns where the tag is among this set's tags, or -1. */
    int indexOf(Tag tag) {
        for (int i = 0; i < tags.length; i++) {
            if (tags[i] == tag) {
                return i;
            }
        }
        return -1;
    }

    /** Returns the index of the first of the given tags that this set has, or -1. */
    int firstOf(Tag[] wanted) {
        for (int i = 0; i < wanted.length; i++) {
            if (indexOf(wanted[i]) >= 0) {
                return i;
            }
        }
        return -1;
    }
}
