package io.starling.bench.city;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Query;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.geometry.Globe;
import io.starling.bench.geometry.Outline;
import io.starling.bench.plan.Askers;
import io.starling.bench.plan.Fairness;
import io.starling.bench.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps a drawn load fair. It estimates each kind's results from a sample, and thins out the dearest kinds. */
final class Budget {
    private static final int SAMPLED_OBJECTS = 100_000;
    private static final int SAMPLED_QUERIES = 300;
    private static final int SAMPLED_DISTRICTS = 16;

    /** A kind as it was drawn, and cheaper ones. */
    private static final int GRADES = 3;

    /** Of the limits. The rest is room for the error of the estimates. */
    private static final double AIM = 0.85;

    // How often a member's report changes a nearest result. Where matches are common, another often takes its place.
    private static final double CHANGES_AMONG_FEW = 1.3;
    private static final double CHANGES_AMONG_MANY = 2.8;

    /** It leaves and the next enters, and so it goes the other way round with the one that begins to match. */
    private static final double CHANGES_ON_LOSING_A_TAG = 4.5;

    /** What the results of one query hold, and how many of those members change in a second. */
    private record Cost(double members, double changes) {
        Cost plus(Cost other, double times) {
            return new Cost(members + times * other.members, changes + times * other.changes);
        }

        Cost max(Cost other) {
            return new Cost(Math.max(members, other.members), Math.max(changes, other.changes));
        }
    }

    /** An object's report and its next. */
    private record Step(Fix from, Fix to, double seconds) {}

    private static final Cost NOTHING = new Cost(0, 0);

    private final Plan plan;
    private final Fleet fleet;
    private final Questions questions;

    Budget(Plan plan, Fleet fleet, Questions questions) {
        this.plan = plan;
        this.fleet = fleet;
        this.questions = questions;
    }

    /** Moves seats from the dearest kinds to cheaper ones with the same filter. */
    void fit(List<Askers> kinds) {
        List<Askers> drawn = List.copyOf(kinds);
        kinds.clear();
        drawn.forEach(
                kind -> Stream.iterate(kind, Askers::cheaper).limit(GRADES).forEach(kinds::add));
        Cost[] costs = new Cost[kinds.size()];
        Arrays.fill(costs, NOTHING);
        // Before the incident, during it and after it.
        for (double part : new double[] {0.2, 0.55, 0.95}) {
            double time = plan.warmupSeconds() + part * plan.seconds();
            Step[] sample = sample(time);
            Arrays.parallelSetAll(costs, kind -> costs[kind].max(estimate(kinds.get(kind), sample, time)));
        }
        for (int dearest = dearest(kinds, costs); dearest >= 0; dearest = dearest(kinds, costs)) {
            Askers kind = kinds.get(dearest);
            Askers cheaper = kinds.get(dearest + 1);
            int moved = 1 + kind.count() / 20;
            kinds.set(dearest, kind.counting(kind.count() - moved));
            kinds.set(dearest + 1, cheaper.counting(cheaper.count() + moved));
        }
        kinds.removeIf(kind -> kind.count() == 0);
    }

    /** Returns the kind that adds most to a limit that is passed, or -1 if none is or nothing can be done. */
    private int dearest(List<Askers> kinds, Cost[] costs) {
        Cost total = NOTHING;
        for (int kind = 0; kind < costs.length; kind++) {
            total = total.plus(costs[kind], kinds.get(kind).count());
        }
        boolean tooMany = total.members > AIM * Fairness.MEMBERS.most(plan);
        if (!tooMany && total.changes <= AIM * Fairness.CHANGES_PER_SECOND.most(plan)) {
            return -1;
        }
        return IntStream.range(0, costs.length)
                .filter(kind -> kind % GRADES < GRADES - 1 && kinds.get(kind).count() > 1)
                .boxed()
                .max(Comparator.comparingDouble(
                        kind -> kinds.get(kind).count() * (tooMany ? costs[kind].members : costs[kind].changes)))
                .orElse(-1);
    }

    /** From west to east. */
    private Step[] sample(double time) {
        Timetable timetable = fleet.timetable();
        int size = Math.min(SAMPLED_OBJECTS, fleet.size());
        return IntStream.range(0, size)
                .mapToObj(i -> {
                    int object = (int) ((i + Dice.unit(Dice.roll(0, i), 0)) * fleet.size() / size);
                    Step step = new Step(
                            new Fix(),
                            new Fix(),
                            timetable.kindOf(timetable.sliceOf(object)).everySeconds());
                    fleet.report(object, time, step.from);
                    fleet.report(object, time + step.seconds, step.to);
                    return step;
                })
                .sorted(Comparator.comparingInt(step -> step.from.lonE7))
                .toArray(Step[]::new);
    }

    private Cost estimate(Askers kind, Step[] sample, double time) {
        Cost cost = NOTHING;
        if (kind.shape() instanceof Askers.Nearest nearest) {
            double members = (nearest.leastK() + nearest.mostK()) / 2.0;
            Query query = questions.ask(kind, 0, time).query();
            cost = new Cost(members, members * changesPerMember(fleet.labels().sieve(query.getFilter()), sample));
        } else {
            int queries = kind.place() == Askers.Place.MAP ? SAMPLED_DISTRICTS : SAMPLED_QUERIES;
            for (int query = 0; query < queries; query++) {
                Cost sampled = count(questions.ask(kind, Dice.roll(1, query), time), sample);
                cost = cost.plus(sampled, (double) fleet.size() / sample.length / queries);
            }
        }
        // At each step the whole result is sent again.
        return new Cost(cost.members, cost.changes + cost.members / kind.stepSeconds());
    }

    private static double changesPerMember(Sieve sieve, Step[] sample) {
        List<Step> matching = Arrays.stream(sample)
                .filter(step -> sieve.passes(step.from, false))
                .toList();
        double crowding = Math.min(1, Math.sqrt(3.0 * matching.size() / sample.length));
        double usual = CHANGES_AMONG_FEW + crowding * (CHANGES_AMONG_MANY - CHANGES_AMONG_FEW);
        return matching.stream()
                .mapToDouble(step -> (sieve.passes(step.to, false) ? usual : CHANGES_ON_LOSING_A_TAG) / step.seconds)
                .average()
                .orElse(usual / sample[0].seconds);
    }

    private Cost count(Questions.Question question, Step[] sample) {
        Query query = question.query();
        Sieve sieve = fleet.labels().sieve(query.getFilter());
        List<Bounds> bounds = new ArrayList<>();
        Predicate<Fix> inside = shapeOf(query, bounds);
        double members = 0;
        double changes = 0;
        for (Bounds box : bounds) {
            for (int i = firstFrom(box.west(), sample); i < sample.length && sample[i].from.lonE7 <= box.east(); i++) {
                Step step = sample[i];
                if (box.holds(step.from.lonE7, step.from.latE7)
                        && sieve.passes(step.from, false)
                        && inside.test(step.from)) {
                    boolean stays = sieve.passes(step.to, false) && inside.test(step.to);
                    members++;
                    // For each that leaves, another enters.
                    changes += (stays ? (question.moves() ? 1 : 0) : 2) / step.seconds;
                }
            }
        }
        return new Cost(members, changes);
    }

    /** Returns the test for an area, and adds the rectangles that hold it. */
    private static Predicate<Fix> shapeOf(Query query, List<Bounds> bounds) {
        if (query.hasWithin()) {
            Outline outline = new Outline(query.getWithin());
            bounds.addAll(outline.bounds());
            return fix -> outline.contains(fix.lonE7, fix.latE7);
        }
        Circle circle = query.getCircle();
        int lonE7 = Globe.toE7(circle.getLon());
        int latE7 = Globe.toE7(circle.getLat());
        bounds.addAll(Globe.around(lonE7, latE7, circle.getMeters()).pieces());
        return fix -> Globe.meters(lonE7, latE7, fix.lonE7, fix.latE7, 0, 0) <= circle.getMeters();
    }

    private static int firstFrom(long west, Step[] sample) {
        int from = 0;
        for (int to = sample.length; from < to; ) {
            int middle = (from + to) >>> 1;
            if (sample[middle].from.lonE7 < west) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return from;
    }
}
