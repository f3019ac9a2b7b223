package io.starling.cli.maps;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.starling.cli.maps.Extract.Relation;
import io.starling.cli.maps.Extract.Way;
import io.starling.model.geo.Place;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An extract's turn restrictions, as runs of arcs that nobody may take in a row. One whose members do not meet bans nothing. */
final class Bans {
    private final Extract extract;
    private final Streets streets;
    /** The forward arcs of the ways that relations name, in the order of each way. */
    private final ListMultimap<Long, Integer> arcsByWay = ArrayListMultimap.create();

    private final Set<IntList> banned = new HashSet<>();
    /** The beginnings of those runs that have two arcs or more, and are not banned yet. */
    private final Set<IntList> begun = new HashSet<>();
    /** The arcs with which they begin. Most turns need no other look. */
    private final BitSet firsts = new BitSet();

    Bans(Extract extract, Signs signs, Streets streets) {
        this.extract = extract;
        this.streets = streets;
        List<Relation> binding = extract.relations().stream()
                .filter(relation -> !signs.restriction(relation.tags()).isEmpty())
                .toList();
        Set<Long> named = binding.stream()
                .flatMap(relation -> relation.members().stream())
                .map(Extract.Member::id)
                .collect(Collectors.toSet());
        IntStream.iterate(0, arc -> arc < streets.arcs(), arc -> arc + 2)
                .filter(arc -> named.contains(streets.of(arc).way().id()))
                .boxed()
                .sorted(Comparator.comparingInt(arc -> streets.of(arc).first()))
                .forEach(arc -> arcsByWay.put(streets.of(arc).way().id(), arc));
        binding.forEach(relation -> new Restriction(relation, signs.restriction(relation.tags())).apply());
    }

    /** Whether one who has come by these arcs may go on by that one. */
    boolean allows(IntList trail, int next) {
        if (!firsts.get(trail.getInt(0))) {
            return true;
        }
        IntList run = with(trail, next);
        return IntStream.range(0, trail.size()).noneMatch(from -> banned.contains(run.subList(from, run.size())));
    }

    /** The arcs that still matter after that step, which end with the new one. */
    IntList trail(IntList trail, int next) {
        if (!firsts.get(trail.getInt(0))) {
            return IntList.of(next);
        }
        IntList run = with(trail, next);
        return IntStream.range(0, trail.size())
                .mapToObj(from -> run.subList(from, run.size()))
                .filter(begun::contains)
                .findFirst()
                .orElse(IntList.of(next));
    }

    private void ban(IntList run) {
        banned.add(run);
        firsts.set(run.getInt(0));
        for (int length = 2; length < run.size(); length++) {
            begun.add(run.subList(0, length));
        }
    }

    private static IntList with(IntList run, int next) {
        var longer = new IntArrayList(run.size() + 1);
        longer.addAll(run);
        longer.add(next);
        return longer;
    }

    private static int last(IntList run) {
        return run.getInt(run.size() - 1);
    }

    /** One relation, and its word such as {@code only_left_turn}. */
    private final class Restriction {
        private final Relation relation;
        private final String word;
        private final List<Long> to;

        Restriction(Relation relation, String word) {
            this.relation = relation;
            this.word = word;
            to = relation.ids("to", true);
        }

        void apply() {
            List<Long> viaWays = relation.ids("via", true);
            for (long from : relation.ids("from", true)) {
                List<Integer> arcs = arcsByWay.get(from).stream()
                        .flatMap(arc -> IntStream.of(arc, arc ^ 1).boxed())
                        .filter(arc -> streets.pace(arc) != 0)
                        .toList();
                if (viaWays.isEmpty()) {
                    List<Long> via = relation.ids("via", false);
                    List<Integer> arriving = arcs.stream()
                            .filter(arc -> via.equals(List.of(streets.endNode(arc))))
                            .toList();
                    arriving.forEach(arc -> finish(IntList.of(arc), arriving.size() > 1));
                } else {
                    arcs.forEach(arc -> follow(IntList.of(arc), viaWays));
                }
            }
        }

        /** The via ways may be listed in any order, and run in any direction. */
        private void follow(IntList run, List<Long> rest) {
            if (rest.isEmpty()) {
                finish(run, false);
                return;
            }
            long node = streets.endNode(last(run));
            for (long id : rest) {
                Way way = extract.way(id);
                if (way != null && (way.nodes()[0] == node || way.nodes()[way.nodes().length - 1] == node)) {
                    List<Long> others = new ArrayList<>(rest);
                    others.remove(Long.valueOf(id));
                    cross(run, way, way.nodes()[0] != node, others);
                    return;
                }
            }
        }

        private void cross(IntList before, Way way, boolean backwards, List<Long> rest) {
            IntList run = before;
            List<Integer> arcs = arcsByWay.get(way.id());
            for (int i = 0; i < arcs.size(); i++) {
                int arc = backwards ? arcs.get(arcs.size() - 1 - i) ^ 1 : arcs.get(i);
                if (!streets.after(last(run)).contains(arc)) {
                    break;
                }
                run = with(run, arc);
            }
            if (streets.endNode(last(run)) == way.nodes()[backwards ? 0 : way.nodes().length - 1]) {
                follow(run, rest);
            } else if (isOnly()) {
                keepTo(run, List.of()); // It leaves the map here.
            }
        }

        /** Members should end at the via. Where one runs through it, the word tells which of its halves is meant. */
        private void finish(IntList run, boolean runsThrough) {
            int arc = last(run);
            List<Integer> named = new ArrayList<>();
            boolean unclear = runsThrough;
            for (long way : to) {
                List<Integer> exits = streets.after(arc)
                        .intStream()
                        .filter(next -> streets.of(next).way().id() == way && streets.pace(next) != 0)
                        .boxed()
                        .toList();
                boolean chooses = runsThrough || exits.size() > 1;
                exits.stream().filter(next -> !chooses || fitsWord(arc, next)).forEach(named::add);
                unclear |= chooses;
            }
            if (!isOnly()) {
                named.forEach(next -> ban(with(run, next)));
            } else if (!named.isEmpty() || (!unclear && to.stream().anyMatch(way -> mayTouch(way, arc)))) {
                keepTo(run, named);
            }
        }

        /** The sign holds even if the way that it points to is closed, or lies beyond the extract. */
        private boolean mayTouch(long id, int arc) {
            Way way = extract.way(id);
            return way == null || Arrays.stream(way.nodes()).anyMatch(node -> node == streets.endNode(arc));
        }

        /** Bans every step off the run, and at its end all but these. */
        private void keepTo(IntList run, List<Integer> exits) {
            for (int length = 1; length <= run.size(); length++) {
                List<Integer> lawful = length == run.size() ? exits : List.of(run.getInt(length));
                for (int next : streets.after(run.getInt(length - 1))) {
                    if (!lawful.contains(next) && streets.pace(next) != 0) {
                        ban(with(run.subList(0, length), next));
                    }
                }
            }
        }

        private boolean isOnly() {
            return word.startsWith("only_");
        }

        private boolean fitsWord(int arc, int next) {
            double leftwards = Math.IEEEremainder(bearing(next ^ 1) + Math.PI - bearing(arc), 2 * Math.PI);
            boolean turnsRound = next == (arc ^ 1);
            return switch (word.substring(word.indexOf('_') + 1)) {
                case "left_turn" -> !turnsRound && leftwards > 0;
                case "right_turn" -> !turnsRound && leftwards < 0;
                case "straight_on" -> Math.abs(leftwards) < Math.PI / 4;
                case "u_turn" -> Math.abs(leftwards) > 3 * Math.PI / 4;
                default -> true;
            };
        }

        /** At its end, anticlockwise from east. */
        private double bearing(int arc) {
            long before = streets.corner(arc, 1);
            long end = streets.corner(arc, 0);
            return StrictMath.atan2(
                    (double) Place.lat(end) - Place.lat(before),
                    ((double) Place.lon(end) - Place.lon(before)) * Trig.cos(Place.lat(end)));
        }
    }
}
