package io.starling.index.labels;

import com.google.protobuf.ByteString;
import io.starling.model.Ages;

/** A filter in terms of one region's tags, shared by the queries that have it. */
public final class LabelFilter {
    /** The {@link Condition}s that must all hold. Ranges come last. */
    public final int[] required;

    /** Unless there are none, one of these must hold too. Each is the having of a tag. */
    public final int[] alternatives;

    /** Its first required condition is the hidden tag of its space. Otherwise it takes only objects without such a tag. */
    public final boolean hasSpaceTag;

    public final boolean hasRanges;
    /** As {@link Ages#lifeMicros}. No test of labels heeds it, so each query must. */
    public final long lifeMicros;

    public final int hash;
    public final int number;

    final ByteString source;
    int users;

    LabelFilter(
            int number, ByteString source, boolean hasSpaceTag, int[] required, int[] alternatives, long lifeMicros) {
        this.lifeMicros = lifeMicros;
        this.number = number;
        this.source = source;
        this.hasSpaceTag = hasSpaceTag;
        hash = source.hashCode();
        this.required = required;
        hasRanges = required.length > 0 && Condition.isRange(required[required.length - 1]);
        this.alternatives = alternatives;
    }

    public boolean heedsAges() {
        return lifeMicros != Ages.ENDLESS;
    }

    /** The set may be {@link LabelTable#ABSENT}, which matches nothing. */
    public boolean accepts(int set, LabelTable sets) {
        if (set == LabelTable.ABSENT || (!hasSpaceTag && sets.hasSpaceTag(set))) {
            return false;
        }
        for (int condition : required) {
            if (!Condition.holds(condition, set, sets)) {
                return false;
            }
        }
        for (int condition : alternatives) {
            if (sets.has(set, Condition.tag(condition))) {
                return true;
            }
        }
        return alternatives.length == 0;
    }
}
