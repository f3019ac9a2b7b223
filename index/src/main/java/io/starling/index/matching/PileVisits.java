package io.starling.index.matching;

/** Takes the visits to piles that many nearest queries cover, and makes their hits once the matching is done. */
public interface PileVisits {
    /** Takes whether the object was in the pile before its change. */
    void add(int leaf, int change, boolean wasThere);
}
