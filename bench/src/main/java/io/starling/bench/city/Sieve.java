package io.starling.bench.city;

import io.starling.api.v1.Range;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** A filter in the terms of {@link Labels}, which is quick enough to be held against every report. */
public final class Sieve {
    /** The bit of the mark, which no report has. */
    public static final int MARK_BIT = 1 << 30;

    /** One of a filter's three lists. */
    static final class Group {
        private final int bits;
        private final int[] badges;

        Group(int bits, int[] badges) {
            this.bits = bits;
            this.badges = badges;
        }

        private boolean isEmpty() {
            return bits == 0 && badges.length == 0;
        }

        private boolean overlaps(int labelBits, Fix fix) {
            return (labelBits & bits) != 0 || badgesOf(fix) > 0;
        }

        private int badgesOf(Fix fix) {
            int held = 0;
            for (int badge : badges) {
                held += badge == fleetBadge(fix.fleet) || badge == objectBadge(fix.object) ? 1 : 0;
            }
            return held;
        }
    }

    private final Group all;
    private final Group any;
    private final Group none;

    private final List<Range> ranges;

    /** For each range, the number of its field. */
    private final int[] fields;

    Sieve(Group all, Group any, Group none, List<Range> ranges) {
        this.ranges = ranges;
        fields = ranges.stream()
                .mapToInt(range -> Gauges.NAMES.indexOf(range.getField()))
                .toArray();
        this.all = all;
        this.any = any;
        this.none = none;
    }

    public static int fleetBadge(int fleet) {
        return 2 * fleet;
    }

    public static int objectBadge(int object) {
        return 2 * object + 1;
    }

    public boolean passes(Fix fix, boolean marked) {
        int bits = fix.tagBits | (marked ? MARK_BIT : 0);
        return (bits & all.bits) == all.bits
                && all.badgesOf(fix) == all.badges.length
                && (any.isEmpty() || any.overlaps(bits, fix))
                && !none.overlaps(bits, fix)
                && isInRanges(fix);
    }

    private boolean isInRanges(Fix fix) {
        for (int i = 0; i < fields.length; i++) {
            Range range = ranges.get(i);
            double value = fix.values[fields[i]];
            if ((range.hasMin() && value < range.getMin()) || (range.hasMax() && value > range.getMax())) {
                return false;
            }
        }
        return true;
    }

    /** Whether an object with these bits passes, given the right badges and fields, and with or without its mark if it has one. */
    public boolean mayPass(int labelBits) {
        return (labelBits & all.bits) == all.bits
                && (any.bits == 0 || any.badges.length > 0 || (labelBits & any.bits) != 0)
                && (labelBits & ~MARK_BIT & none.bits) == 0;
    }

    /** Returns badges of which every object that passes has one, or nothing if there are no such. */
    public IntList neededBadges() {
        if (all.badges.length > 0) {
            return IntList.of(all.badges[0]);
        }
        return any.bits == 0 ? IntList.of(any.badges) : IntList.of();
    }
}
