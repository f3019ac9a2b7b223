package io.starling.index;

import io.starling.api.v1.Filter;

/** A filter in terms of one region's tags, shared by the queries that have it. */
final class LabelFilter {
    /** Above 0, and unique among the filters in use. */
    final int number;

    final Filter source;
    final Tag[] all;
    final Tag[] any;
    final Tag[] none;

    /** Stands for the whole filter, so that queries can be listed under it when their tags are too common to help. */
    final Tag whole = new Tag("");

    int users;

    LabelFilter(int number, Filter source, Tag[] all, Tag[] any, Tag[] none) {
        this.number = number;
        this.source = source;
        this.all = all;
        this.any = any;
        this.none = none;
    }

    boolean accepts(LabelSet labels) {
        for (Tag tag : all) {
            if (labels.indexOf(tag) < 0) {
                return false;
            }
        }
        return (any.length == 0 || labels.firstOf(any) >= 0) && labels.firstOf(none) < 0;
    }

    /** Returns the rarest tags of which every match has at least one, or no tags if a match needs none. */
    Tag[] anchors() {
        Tag[] rarest = any;
        long fewest = any.length == 0 ? Long.MAX_VALUE : objectsWith(any);
        for (Tag tag : all) {
            if (tag.objects < fewest) {
                fewest = tag.objects;
                rarest = tag.alone;
            }
        }
        return rarest;
    }

    /** Returns at least the number of objects that have one of the tags. */
    static long objectsWith(Tag[] tags) {
        long objects = 0;
        for (Tag tag : tags) {
            objects += tag.objects;
        }
        return objects;
    }
}
