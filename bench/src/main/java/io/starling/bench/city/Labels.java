package io.starling.bench.city;

import io.starling.api.v1.Filter;
import io.starling.bench.plan.Traits;
import io.starling.bench.plan.Traits.Spell;
import io.starling.bench.plan.Traits.Tag;
import io.starling.bench.roads.Spot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The tags of every object, by place and time. Each of the traits' tags has two bits, for itself and its opposite. The
 * tags of fleets and of single objects are too many for that, and are called badges.
 */
public final class Labels {
    /** Stands for any label that nobody has. */
    private static final int NOBODY_BIT = 1 << 29;

    private static final String FLEET = "fleet:";
    private static final String PLATE = "plate:";

    /** What the share of a patchy tag is multiplied by, in one of eight districts each. */
    private static final double[] PATCHES = {1, 1, 1, 0.5, 0.2, 0.03, 0.003, 0};

    private static final double DEPOT_CYCLE_SECONDS = 40;
    private static final int ROAMING_LOTS = 1 << 16;

    private final Tag[] tags;
    private final Spell[] spells;
    private final Spot[] zones;
    private final int fleets;
    private final String[] fleetTags;
    private final double roamingShare;
    private final boolean ownTags;
    private final boolean depots;
    private final long seed;
    private final Traffic traffic;

    /** The fleet of a roaming object, by lot. Each power of ten of fleets has as many objects as the next. */
    private final int[] roamingFleets;

    Labels(Traits traits, long seed, Traffic traffic, Stadium stadium) {
        this.seed = seed;
        this.traffic = traffic;
        tags = traits.tags.toArray(Tag[]::new);
        spells = traits.spells.toArray(Spell[]::new);
        zones = traits.spells.stream()
                .map(spell -> spell.zone() == Traits.Zone.STADIUM ? stadium.grounds() : traffic.busiestDistrict())
                .toArray(Spot[]::new);
        fleets = traits.fleets.count();
        fleetTags = IntStream.range(0, fleets).mapToObj(Labels::fleetTag).toArray(String[]::new);
        roamingShare = traits.fleets.roamingShare();
        ownTags = traits.ownTags;
        depots = traits.piles.depots();
        roamingFleets = IntStream.range(0, fleets == 0 ? 0 : ROAMING_LOTS)
                .map(lot -> (int) StrictMath.pow(fleets + 1, (double) lot / ROAMING_LOTS) - 1)
                .toArray();
    }

    /** The tags of a report. */
    public List<String> tagsOf(Fix fix) {
        return addTags(fix, new ArrayList<>());
    }

    /** Adds them to the list, and returns that. */
    public List<String> addTags(Fix fix, List<String> names) {
        for (int tag = 0; tag < tags.length; tag++) {
            String name = (fix.tagBits & bitOf(tag, true)) != 0 ? tags[tag].name() : tags[tag].otherwise();
            if (name != null) {
                names.add(name);
            }
        }
        if (fix.fleet >= 0) {
            names.add(fleetTags[fix.fleet]);
        }
        if (ownTags) {
            names.add(ownTag(fix.object));
        }
        return names;
    }

    public boolean isFree(Fix fix) {
        return (fix.tagBits & bitOf(0, true)) != 0;
    }

    public Sieve sieve(Filter filter) {
        return new Sieve(
                group(filter.getAllList()),
                group(filter.getAnyList()),
                group(filter.getNoneList()),
                filter.getWhereList());
    }

    /** Sets the tags of a fix that has its true place. */
    void fillIn(long character, int traveller, double time, Fix fix) {
        int bits = 0;
        for (int index = 0; index < tags.length; index++) {
            Tag tag = tags[index];
            double share = tag.share();
            if (tag.patchy()) {
                share *= PATCHES[traffic.routeOf(traveller).district() >>> (3 * index) & 7];
            }
            bits |= bitOf(
                    index,
                    index == 0
                            ? fareLot(character, time, fix) < freeShare(share, time, fix)
                            : lot(Dice.fraction(Dice.roll(character, index)), time, tag.cycleSeconds()) < share);
        }
        fix.tagBits = bits;
        fix.fleet = fleets == 0 ? -1 : fleetOf(traveller);
    }

    int fleetOf(long traveller) {
        long roll = Dice.roll(seed + 1, traveller);
        return Dice.unit(roll, 0) < roamingShare
                ? roamingFleets[(int) (Dice.unit(roll, 1) * ROAMING_LOTS)]
                : (int) (traffic.rankOfRoute(traveller) * fleets);
    }

    int fleets() {
        return fleets;
    }

    static String fleetTag(int fleet) {
        return FLEET + fleet;
    }

    static String ownTag(int object) {
        return PLATE + object;
    }

    private double fareLot(long character, double time, Fix fix) {
        return depots && fix.pile >= 0
                ? lot(Dice.fraction(Dice.roll(seed + 2, fix.pile)), time, DEPOT_CYCLE_SECONDS)
                : lot(Dice.unit(character, 3), time, tags[0].cycleSeconds());
    }

    /** Returns a number from 0 to 1 that goes round once in a cycle. An object has a tag while it is under the share. */
    private static double lot(double start, double time, double cycleSeconds) {
        double cycles = cycleSeconds == 0 ? start : time / cycleSeconds + start;
        return cycles - (long) cycles;
    }

    private double freeShare(double usual, double time, Fix fix) {
        double share = usual;
        for (int i = 0; i < spells.length; i++) {
            Spell spell = spells[i];
            if (zones[i].holds(fix)) {
                double inside = Math.min(
                        time - spell.time().from(),
                        spell.fadeSeconds() - (time - spell.time().until()));
                double strength = Math.max(0, Math.min(1, inside / spell.fadeSeconds()));
                boolean low = spell.flickerSeconds() > 0 && (long) (time / spell.flickerSeconds()) % 2 == 1;
                share += strength * (spell.freeShare() * (low ? 0.1 : 1) - share);
            }
        }
        return share;
    }

    private Sieve.Group group(List<String> labels) {
        int bits = 0;
        List<Integer> badges = new ArrayList<>();
        for (String label : labels) {
            if (label.startsWith(FLEET)) {
                badges.add(Sieve.fleetBadge(Integer.parseInt(label.substring(FLEET.length()))));
            } else if (label.startsWith(PLATE)) {
                badges.add(Sieve.objectBadge(Integer.parseInt(label.substring(PLATE.length()))));
            } else {
                bits |= bitOf(label);
            }
        }
        return new Sieve.Group(bits, badges.stream().mapToInt(Integer::intValue).toArray());
    }

    private int bitOf(String label) {
        for (int tag = 0; tag < tags.length; tag++) {
            if (label.equals(tags[tag].name()) || label.equals(tags[tag].otherwise())) {
                return bitOf(tag, label.equals(tags[tag].name()));
            }
        }
        return label.equals(Traits.CLAIMED) ? Sieve.MARK_BIT : NOBODY_BIT;
    }

    private static int bitOf(int tag, boolean has) {
        return (has ? 1 : 2) << (2 * tag);
    }
}
