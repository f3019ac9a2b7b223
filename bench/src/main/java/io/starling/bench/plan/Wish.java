package io.starling.bench.plan;

import java.util.List;

/** A kind of filter: lists of labels that all its askers share, and a part that differs from one to the next. */
public record Wish(List<String> all, List<String> any, List<String> none, Own own, Where where) {
    public static final Wish ANYONE = having();
    public static final Wish FREE = having(Traits.FREE);

    /** What each asker adds. */
    public enum Own {
        NOTHING,
        /** To {@code all}, the fleet that an object in its place would have. */
        FLEET,
        /** To {@code any}, three fleets from anywhere on the map. */
        OTHER_FLEETS,
        /** To {@code all}, the tag of a single object, anywhere on the map. */
        OBJECT
    }

    /** The ranges that each asker adds, with bounds of its own. */
    public enum Where {
        NONE,
        /** One or two that a good part of the fleet passes. */
        RANGES,
        /** One that 0.1 to 1% of the fleet pass. */
        RARE_RANGE
    }

    static Wish having(String... labels) {
        return new Wish(List.of(labels), List.of(), List.of(), Own.NOTHING, Where.NONE);
    }

    Wish and(Own added) {
        return new Wish(all, any, none, added, where);
    }

    Wish and(Where added) {
        return new Wish(all, any, none, own, added);
    }

    Wish anyOf(String... labels) {
        return new Wish(all, List.of(labels), none, own, where);
    }

    Wish noneOf(String... labels) {
        return new Wish(all, any, List.of(labels), own, where);
    }

    @Override
    public String toString() {
        return (all.isEmpty() ? "" : " all" + all)
                + (any.isEmpty() ? "" : " any" + any)
                + (none.isEmpty() ? "" : " none" + none)
                + (own == Own.NOTHING ? "" : " own " + own)
                + (where == Where.NONE ? "" : " with " + where);
    }
}
