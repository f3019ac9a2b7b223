package io.starling.cli.maps;

import static io.starling.cli.maps.Osm.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Road;
import io.starling.cli.maps.Osm.Spot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random towns with every kind of restriction, whole and cut, must cost what their tags say. */
class RandomTownsTest {
    private static final int SIDE = 6;
    private static final int BLOCK = 200;
    private static final List<String> KINDS = List.of(
            "highway=primary oneway=yes",
            "highway=primary oneway=-1",
            "highway=motorway",
            "highway=primary oneway=reversible",
            "highway=primary junction=roundabout",
            "highway=primary bridge=yes",
            "highway=residential access=private",
            "highway=pedestrian motor_vehicle=yes",
            "highway=bridleway");

    @TempDir
    Path folder;

    private record Link(int way, Spot from, Spot to) {
        boolean endsAt(Spot spot) {
            return from.equals(spot) || to.equals(spot);
        }

        Spot otherEnd(Spot spot) {
            return from.equals(spot) ? to : from;
        }
    }

    @Test
    void wholeTownsCostWhatTheirTagsSay() throws Exception {
        for (int seed = 0; seed < 20; seed++) {
            var random = new SplittableRandom(seed);
            check(town(random).xml(), random, seed);
        }
    }

    @Test
    void soDoTheirCuts() throws Exception {
        for (int seed = 100; seed < 120; seed++) {
            var random = new SplittableRandom(seed);
            int west = random.nextInt(-50, 250);
            int south = random.nextInt(-50, 250);
            int east = random.nextInt(750, 1050);
            check(
                    town(random).xml(spot -> spot.east() > west && spot.east() < east && spot.north() > south),
                    random,
                    seed);
        }
    }

    private void check(String xml, SplittableRandom random, int seed) throws Exception {
        var comparison = new TagComparison(Files.writeString(folder.resolve("town.osm"), xml), Road.By.SECONDS);
        assertThat(comparison.faults(random, 40, 20)).as("seed %d", seed).isEmpty();
    }

    private static Osm town(SplittableRandom random) {
        var osm = new Osm();
        List<Link> links = new ArrayList<>();
        for (int i = 0; i < SIDE; i++) {
            for (int j = 0; j + 1 < SIDE; j++) {
                if (i == 0 && j == 0) {
                    // It runs through junctions, so it may be named only at its ends.
                    Spot[] spots = {corner(0, 0), corner(0, 1), corner(0, 2)};
                    links.add(new Link(osm.way("highway=primary maxspeed=40", spots), spots[0], spots[2]));
                } else if (i > 0 || j > 1) {
                    addBlock(osm, links, corner(i, j), corner(i, j + 1), random);
                }
                addBlock(osm, links, corner(j, i), corner(j + 1, i), random);
            }
        }
        for (int rule = 0; rule < 30; rule++) {
            addRestriction(osm, links, random);
        }
        return osm;
    }

    private static Spot corner(int column, int row) {
        return at(BLOCK * column + 7 * row % 20, BLOCK * row + 11 * column % 20);
    }

    /** It bends in the middle, where it may have a bollard or go on as another way. */
    private static void addBlock(Osm osm, List<Link> links, Spot from, Spot to, SplittableRandom random) {
        Spot middle = at(
                (from.east() + to.east()) / 2 + random.nextInt(-40, 40),
                (from.north() + to.north()) / 2 + random.nextInt(-40, 40));
        int form = random.nextInt(12);
        if (form < 3) {
            links.add(new Link(osm.way(kind(random), from, middle), from, middle));
            links.add(new Link(osm.way(kind(random), to, middle), to, middle));
        } else if (form < 11) {
            links.add(new Link(osm.way(kind(random), from, middle, to), from, to));
        }
        if (random.nextInt(15) == 0) {
            osm.tag(middle, random.nextBoolean() ? "barrier=bollard" : "barrier=gate");
        }
    }

    private static String kind(SplittableRandom random) {
        int kind = random.nextInt(3 * KINDS.size());
        return "maxspeed=40 " + (kind < KINDS.size() ? KINDS.get(kind) : "highway=primary");
    }

    private static void addRestriction(Osm osm, List<Link> links, SplittableRandom random) {
        Link from = links.get(random.nextInt(links.size()));
        Spot first = random.nextBoolean() ? from.from : from.to;
        Spot joint = first;
        List<Integer> via = new ArrayList<>();
        for (int wanted = Math.max(0, random.nextInt(-2, 4)); wanted > 0; wanted--) {
            Link next = pick(around(links, joint), random);
            if (next.way != from.way && !via.contains(next.way) && !from.endsAt(next.otherEnd(joint))) {
                via.add(next.way);
                joint = next.otherEnd(joint);
            }
        }
        Link to = pick(around(links, joint), random);
        String word = (random.nextInt(4) == 0 ? "only_" : "no_") + (to.equals(from) ? "u_turn" : "left_turn");
        String tags = pick(
                        List.of(
                                "restriction=",
                                "except=psv restriction=",
                                "restriction:motorcar=",
                                "restriction:hgv=",
                                "except=bicycle;motorcar restriction=",
                                "restriction="),
                        random)
                + word;
        if (!via.isEmpty() && !via.contains(to.way)) {
            osm.restrict(tags, from.way, via, to.way);
        } else if (via.isEmpty() && random.nextInt(8) > 0) {
            osm.restrict(tags, List.of(from.way), first, List.of(to.way));
        } else if (via.isEmpty()) {
            List<Integer> several =
                    around(links, first).stream().skip(1).map(Link::way).toList();
            boolean entry = random.nextBoolean();
            osm.restrict(
                    entry ? "restriction=no_entry" : "restriction=no_exit",
                    entry ? several : List.of(from.way),
                    first,
                    entry ? List.of(to.way) : several);
        }
    }

    private static List<Link> around(List<Link> links, Spot spot) {
        return links.stream().filter(link -> link.endsAt(spot)).toList();
    }

    private static <T> T pick(List<T> all, SplittableRandom random) {
        return all.get(random.nextInt(all.size()));
    }
}
