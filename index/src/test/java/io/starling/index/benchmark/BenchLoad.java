package io.starling.index.benchmark;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The traits of a load, at full scale. They start as those of the rush hour. */
final class BenchLoad {
    enum Wish {
        ANYONE,
        FREE,
        RARE,
        NOBODY,
        FLEET,
        FREE_IN_FLEET,
        ANY_OF_THREE_FLEETS,
        ONE_OBJECT,
        NOT_BUSY,
        NOT_BUSY_NOR_ONE_FLEET,
        THREE_COMMON_TAGS,
        ANY_OF_TWO_COMMON_TAGS,
        COMMON_TAGS_THAT_SELDOM_MEET
    }

    enum Where {
        LIKE_OBJECTS,
        DISTRICT,
        CROWD,
        GATE,
        PILE,
        ABROAD
    }

    enum Shape {
        NEAREST,
        CIRCLE,
        ROUND,
        CORRIDOR,
        RING_ROAD,
        STAR,
        COMB
    }

    /** One kind of standing query. */
    static final class Askers {
        final int count;
        final Shape shape;
        Wish wish;
        Where where = Where.LIKE_OBJECTS;

        /** Whether there are as many at every scale. */
        boolean unscaled;

        int leastK = 5;
        int mostK = 5;
        double maxMeters;
        int excludes;
        double leastAhead;
        double mostAhead;

        /** An area's radius, or if below 1 its share of the city. */
        double size = 80;

        int corners = 6;
        boolean moves;
        double movingPerSecond;

        Askers(int count, Shape shape, Wish wish) {
            this.count = count;
            this.shape = shape;
            this.wish = wish;
            movingPerSecond = shape == Shape.NEAREST ? 35.0 / 240 : 0;
        }

        Askers at(Where place) {
            where = place;
            unscaled = place == Where.CROWD || place == Where.GATE;
            return this;
        }

        Askers k(int least, int most) {
            leastK = least;
            mostK = most;
            return this;
        }

        Askers ahead(double least, double most) {
            leastAhead = least;
            mostAhead = most;
            return this;
        }

        Askers sized(double meters, int cornerCount) {
            size = meters;
            corners = cornerCount;
            unscaled |= meters < 1;
            return this;
        }

        @Override
        public String toString() {
            String what = shape == Shape.NEAREST
                    ? "k %d-%d within %.0f m, %d excluded".formatted(leastK, mostK, maxMeters, excludes)
                    : "%s of %.3g, %d corners%s".formatted(shape, size, corners, moves ? ", moves" : "");
            return "%d %s, %s, %s, %.0f s ahead".formatted(count, what, wish, where, mostAhead);
        }
    }

    final List<Askers> askers = new ArrayList<>();
    int towns = 1;
    double freeShare = 0.3;

    /** The share that is free in the busiest district, and in the crowd, if not negative. */
    double freeInDistrict = -1;

    double freeInCrowd = -1;
    int fleets;
    int commonTags;
    boolean ownTags;
    int crowd;
    double clumpMeters = 80;
    int piles = 10;
    double piledShare;

    /** Each pile leaves, returns and changes its tags as one. */
    boolean shifts;

    static BenchLoad of(String scenario, long seed) {
        BenchLoad load = new BenchLoad();
        switch (scenario) {
            case "mixed" -> load.draw(new SplittableRandom(seed));
            case "fleets" -> load.fleets();
            case "depots" -> load.depots();
            case "standby" -> {}
            default -> load.addToRush(scenario);
        }
        return load;
    }

    private void addToRush(String scenario) {
        Askers riders = nearest(240_000, Wish.FREE);
        areas(60_000, Shape.ROUND, Wish.ANYONE);
        switch (scenario) {
            case "rush" -> {}
            case "ahead" -> riders.ahead(10, 60);
            case "stadium" -> {
                crowd = 40_000;
                nearest(20_000, Wish.FREE).at(Where.CROWD);
            }
            case "awkward" -> {
                piledShare = 0.01;
                nearest(2_400, Wish.FREE).at(Where.PILE);
                nearest(12_000, Wish.FREE).k(20, 100);
                nearest(2_400, Wish.RARE);
                nearest(240, Wish.NOBODY);
                nearest(240, Wish.FREE).at(Where.ABROAD);
                areas(10, Shape.ROUND, Wish.ANYONE).sized(0.1, 5_000);
            }
            case "shortage" -> {
                freeInDistrict = 0.0001;
                nearest(15_000, Wish.FREE).at(Where.DISTRICT);
                nearest(15_000, Wish.FREE).at(Where.DISTRICT).maxMeters = 3_000;
            }
            case "gates" -> {
                crowd = 40_000;
                clumpMeters = 8;
                freeInCrowd = 0.02;
                nearest(11_000, Wish.FREE).at(Where.CROWD);
                nearest(3_000, Wish.FREE).at(Where.CROWD).k(50, 100);
                nearest(5_000, Wish.FREE).at(Where.GATE);
                nearest(1_000, Wish.FREE).at(Where.GATE).k(50, 100);
            }
            case "picky" -> {
                fleets = 2_000;
                commonTags = 5;
                freeInDistrict = 0.0001;
                nearest(10_000, Wish.NOT_BUSY_NOR_ONE_FLEET).at(Where.DISTRICT);
                nearest(10_000, Wish.COMMON_TAGS_THAT_SELDOM_MEET);
                nearest(20_000, Wish.THREE_COMMON_TAGS);
                nearest(20_000, Wish.ANY_OF_THREE_FLEETS);
            }
            case "shapes" -> {
                areas(1_000, Shape.CORRIDOR, Wish.ANYONE).sized(2_500, 4);
                areas(20, Shape.RING_ROAD, Wish.ANYONE).sized(0.2, 2_000);
                areas(2, Shape.STAR, Wish.ANYONE).sized(0.1, 25_000);
                areas(2, Shape.COMB, Wish.ANYONE).sized(0.02, 5_000);
            }
            default -> throw new IllegalArgumentException("There is no scenario " + scenario);
        }
    }

    private void fleets() {
        towns = 400;
        fleets = 5_000;
        commonTags = 2;
        nearest(84_000, Wish.FLEET);
        nearest(72_000, Wish.FREE_IN_FLEET);
        nearest(48_000, Wish.RARE);
        nearest(36_000, Wish.FREE);
        areas(30_000, Shape.ROUND, Wish.ANYONE);
        areas(30_000, Shape.ROUND, Wish.FLEET);
    }

    private void depots() {
        piles = 600;
        piledShare = 1.0 / 3;
        shifts = true;
        nearest(85_000, Wish.FREE);
        nearest(5_000, Wish.FREE).at(Where.PILE);
        areas(180_000, Shape.ROUND, Wish.ANYONE).sized(45, 6);
        areas(30_000, Shape.ROUND, Wish.FREE);
        areas(200, Shape.ROUND, Wish.ANYONE).at(Where.PILE);
        areas(1, Shape.ROUND, Wish.ANYONE).sized(0.5, 200).movingPerSecond = 0.1;
        areas(3, Shape.ROUND, Wish.FREE).sized(0.5, 200).movingPerSecond = 0.1;
    }

    private void draw(SplittableRandom random) {
        towns = random.nextBoolean() ? 1 : (int) magnitude(random, 8, 1_000);
        freeShare = random.nextInt(4) > 0 ? random.nextDouble(0.05, 0.5) : magnitude(random, 0.0005, 0.05);
        freeInDistrict = random.nextBoolean() ? -1 : magnitude(random, 0.00001, 0.5);
        fleets = (int) magnitude(random, 10, 20_000);
        commonTags = random.nextInt(3, 6);
        ownTags = random.nextInt(3) == 0;
        if (random.nextBoolean()) {
            crowd = random.nextInt(5_000, 50_000);
            clumpMeters = magnitude(random, 1, 80);
            drawNearest(random, random.nextInt(1_000, 10_000)).at(Where.CROWD);
            drawNearest(random, random.nextInt(1_000, 10_000)).at(Where.GATE);
        }
        if (random.nextInt(3) == 0) {
            piles = (int) magnitude(random, 20, 4_000);
            piledShare = magnitude(random, 0.01, 0.2);
            shifts = random.nextBoolean();
            drawNearest(random, random.nextInt(500, 5_000)).at(Where.PILE);
        }
        int nearest = (int) (300_000 * random.nextDouble(0.2, 0.95));
        for (int kind = 0; kind < 4; kind++) {
            // Large results are asked for less often, so that all together stay under ten million members.
            Askers riders = drawNearest(random, nearest / 4);
            riders.mostK = Math.min(riders.mostK, 1_200_000 / riders.count);
            riders.leastK = (riders.mostK + 1) / 2;
            drawAreas(random, (300_000 - nearest) / 4);
        }
        if (random.nextBoolean()) {
            areas(random.nextInt(1, 4), Shape.ROUND, wish(random))
                    .sized(magnitude(random, 0.002, 0.5), (int) magnitude(random, 4, 5_000));
        }
    }

    private Askers drawNearest(SplittableRandom random, int count) {
        int mostK = (int) magnitude(random, 1, 100);
        Askers riders = nearest(count, wish(random)).k((mostK + 1) / 2, mostK);
        riders.maxMeters = random.nextInt(5) < 2 ? magnitude(random, 300, 100_000) : 0;
        riders.excludes = random.nextInt(3) == 0 ? (int) magnitude(random, 1, 20) : 0;
        riders.movingPerSecond = magnitude(random, 0.025, 0.2);
        double ahead = random.nextInt(5) == 0 ? magnitude(random, 6, 120) : 0;
        return riders.ahead(ahead / 6, ahead);
    }

    private void drawAreas(SplittableRandom random, int count) {
        Shape shape =
                List.of(Shape.CIRCLE, Shape.ROUND, Shape.ROUND, Shape.CORRIDOR).get(random.nextInt(4));
        double meters = magnitude(random, 20, 80) * (shape == Shape.CORRIDOR ? 3 : 1);
        Askers areas = areas(count, shape, random.nextBoolean() ? Wish.ANYONE : wish(random))
                .sized(meters, (int) magnitude(random, 4, 60));
        areas.moves = random.nextInt(3) == 0;
        areas.movingPerSecond = random.nextInt(4) == 0 ? 0.05 : 0;
    }

    private Wish wish(SplittableRandom random) {
        Wish wish = random.nextInt(4) == 0 ? Wish.FREE : Wish.values()[random.nextInt(Wish.values().length)];
        return wish == Wish.ONE_OBJECT && !ownTags ? Wish.FREE : wish;
    }

    private Askers nearest(int count, Wish wish) {
        return areas(count, Shape.NEAREST, wish);
    }

    private Askers areas(int count, Shape shape, Wish wish) {
        askers.add(new Askers(count, shape, wish));
        return askers.get(askers.size() - 1);
    }

    private static double magnitude(SplittableRandom random, double least, double most) {
        return least * Math.pow(most / least, random.nextDouble());
    }

    @Override
    public String toString() {
        return "%d towns, %.4f free (%.5f in the district), %d fleets, %d common tags, own tags %b, crowd %d in %.0f m, %.2f in %d piles%n  %s"
                .formatted(
                        towns,
                        freeShare,
                        freeInDistrict,
                        fleets,
                        commonTags,
                        ownTags,
                        crowd,
                        clumpMeters,
                        piledShare,
                        piles,
                        String.join(
                                "\n  ", askers.stream().map(Askers::toString).toList()));
    }
}
