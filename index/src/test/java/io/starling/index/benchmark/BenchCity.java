package io.starling.index.benchmark;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Member;
import io.starling.model.ObjectState;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * The objects of a {@link BenchLoad}. Half of them live in hotspots with Zipf weights. Each drives around a square of its
 * own, turned any way, so headings are spread evenly. Places are metres east and north of the middle.
 */
final class BenchCity {
    private static final double PEAK_PER_SQUARE_METER = 0.02;
    private static final double LAP_SIDE_METERS = 300;
    private static final double LONS_PER_METER = 1 / (Sphere.METERS_PER_E7 * Math.cos(Math.toRadians(52.5)));
    private static final int CLUMPS = 5;
    private static final double SHIFT_SECONDS = 16;

    final int objects;
    final int fleets;
    final double sideMeters;
    final SplittableRandom random;
    final double[][] piles;
    final double[][] clumps = new double[CLUMPS][];

    private final BenchLoad load;
    private final double[][] towns;
    private final double[][] hotspots;
    private final float[] homes;

    BenchCity(BenchLoad load, double scale, long seed) {
        this.load = load;
        random = new SplittableRandom(seed);
        objects = (int) (4_000_000 * scale) + load.crowd;
        fleets = (int) Math.ceil(load.fleets * scale);
        towns = new double[(int) Math.ceil(load.towns * scale)][];
        sideMeters = 60_000 * Math.sqrt(scale / towns.length);
        double across = 100_000 * Math.sqrt(towns.length - 1);
        Arrays.setAll(towns, town -> new double[] {around(across), around(across)});
        hotspots = new double[(int) Math.max(2, 200 * scale)][];
        double total = 0;
        for (int rank = 0; rank < hotspots.length; rank++) {
            total += 1.0 / (rank + 1);
        }
        for (int rank = 0; rank < hotspots.length; rank++) {
            double share = 1.0 / (rank + 1) / total;
            double spread = Math.sqrt(share * 2_000_000 * scale / (2 * Math.PI * PEAK_PER_SQUARE_METER));
            double[] place = anywhere(0.8);
            hotspots[rank] = new double[] {place[0], place[1], spread, share};
        }
        piles = new double[(int) Math.max(2, load.piles * scale)][];
        Arrays.setAll(piles, pile -> anywhere(1));
        Arrays.setAll(clumps, clump -> new double[] {towns[0][0] + around(200), towns[0][1] + around(200)});
        homes = new float[2 * objects];
        for (int object = 0; object < objects; object++) {
            double[] home = object < load.crowd ? inCrowd() : place();
            homes[2 * object] = (float) home[0];
            homes[2 * object + 1] = (float) home[1];
        }
    }

    /** Sets everything but the id and the labels. */
    void report(int object, long snapshot, ObjectState into) {
        double seconds = snapshot / 1e6;
        int minute = (int) (seconds / 60 + unit(object, 0));
        double kind = unit(object, 1 + 16 * minute);
        double speed = kind < 0.3 ? 0 : 3 + 11 * unit(object, 2);
        speed = kind < 0.85 ? speed : 20 + 10 * unit(object, 2);
        double side = object < load.crowd ? load.clumpMeters / 2 : LAP_SIDE_METERS;
        speed *= Math.min(1, side / 60);
        double sides = speed * seconds / side + 4 * unit(object, 3);
        double heading = 2 * Math.PI * ((unit(object, 4) + Math.floor(sides) / 4) % 1 - 0.5);
        double along = (sides % 1 - 0.5) * side;
        double noise = random.nextInt(10_000) == 0 ? 2_000 : 3;
        double sin = Math.sin(heading);
        double cos = Math.cos(heading);
        double x = homes[2 * object] + along * sin - side / 2 * cos + random.nextGaussian(0, noise);
        double y = homes[2 * object + 1] + along * cos + side / 2 * sin + random.nextGaussian(0, noise);
        int pile = pileOf(object);
        if (pile >= 0 && shiftOf(pile, snapshot) < 0.75) {
            x = piles[pile][0];
            y = piles[pile][1];
            speed = 0;
        }
        into.key = object;
        into.lonE7 = lonE7(x);
        into.latE7 = latE7(y);
        into.speedMicros = (int) (speed * 1e6);
        into.headingE7 = (int) (Math.toDegrees(heading) * 1e7);
        into.seq = 1 + snapshot / 2_000_000;
        into.reported = snapshot;
        into.expires = snapshot + 30_000_000;
    }

    static byte[] id(int object) {
        return ("vehicle-" + "0".repeat(object % 17) + (100_000_000_000L + object)).getBytes(StandardCharsets.UTF_8);
    }

    /** In the rush hour, one report in a hundred changes between free and busy. */
    boolean isFree(int object, long snapshot) {
        int pile = pileOf(object);
        if (pile >= 0 && load.shifts) {
            return shiftOf(pile, snapshot) > 0.4;
        }
        double share = load.freeShare;
        double eraMicros = 84e6;
        if (object < load.crowd && load.freeInCrowd >= 0) {
            share = load.freeInCrowd;
            eraMicros = 3e6;
        } else if (load.freeInDistrict >= 0 && isInDistrict(object)) {
            share = load.freeInDistrict;
        }
        return unit(object, 6 + 16 * (int) (snapshot / eraMicros + unit(object, 5))) < share;
    }

    ByteString labels(int object, boolean free) {
        TreeSet<String> tags = new TreeSet<>();
        tags.add(free ? "free" : "busy");
        if (object % 10_000 == 1) {
            tags.add("rare");
        }
        if (fleets > 0) {
            tags.add(fleetOf(object));
        }
        if (load.ownTags) {
            tags.add("own-" + object);
        }
        // Each kind has three values, and the last kind all but always repeats the first.
        for (int kind = 0; kind < load.commonTags; kind++) {
            boolean repeats = kind == load.commonTags - 1 && object % 5_000 != 2;
            tags.add(commonTag(kind, (int) (3 * unit(object, 8 + (repeats ? 0 : kind)))));
        }
        return Member.newBuilder().addAllTags(tags).build().toByteString();
    }

    /** Larger fleets have lower numbers. */
    String fleetOf(int object) {
        return "fleet-" + (int) (fleets * Math.pow(unit(object, 7), 2));
    }

    static String commonTag(int kind, int value) {
        return "kind" + kind + ":" + value;
    }

    double[] place() {
        if (random.nextBoolean()) {
            return anywhere(1);
        }
        int rank = 0;
        for (double rest = random.nextDouble(); rank < hotspots.length - 1 && rest >= hotspots[rank][3]; rank++) {
            rest -= hotspots[rank][3];
        }
        return near(hotspots[rank], hotspots[rank][2]);
    }

    double[] inDistrict() {
        return near(hotspots[0], hotspots[0][2] / 2);
    }

    double[] inCrowd() {
        return near(clumps[random.nextInt(CLUMPS)], load.clumpMeters);
    }

    /** A place in the middle of a town, that much of its width across. */
    double[] anywhere(double share) {
        double[] town = towns[random.nextInt(towns.length)];
        return new double[] {town[0] + around(share * sideMeters), town[1] + around(share * sideMeters)};
    }

    static int lonE7(double x) {
        return 134_000_000 + (int) (x * LONS_PER_METER);
    }

    static int latE7(double y) {
        return 525_000_000 + (int) (y / Sphere.METERS_PER_E7);
    }

    private boolean isInDistrict(int object) {
        double x = homes[2 * object] - hotspots[0][0];
        double y = homes[2 * object + 1] - hotspots[0][1];
        return x * x + y * y < 4 * hotspots[0][2] * hotspots[0][2];
    }

    private int pileOf(int object) {
        return unit(object, 14) < load.piledShare ? (int) (piles.length * Math.pow(unit(object, 15), 2)) : -1;
    }

    /** How far a pile has come through its shift, from 0 to 1. */
    private double shiftOf(int pile, long snapshot) {
        return load.shifts ? (snapshot / 1e6 / SHIFT_SECONDS + unit(pile, 13)) % 1 : 0;
    }

    private double[] near(double[] place, double spread) {
        return new double[] {random.nextGaussian(place[0], spread), random.nextGaussian(place[1], spread)};
    }

    private double around(double width) {
        return width * (random.nextDouble() - 0.5);
    }

    private static double unit(int object, int trait) {
        return (double) (HashCommon.murmurHash3((object + 1L) << 32 | trait) >>> 11) * 0x1p-53;
    }
}
