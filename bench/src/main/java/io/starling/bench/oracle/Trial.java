package io.starling.bench.oracle;

import com.google.protobuf.TextFormat;
import io.starling.api.v1.Filter;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Sieve;
import io.starling.bench.plan.Traits;
import io.starling.bench.record.Finding;
import io.starling.bench.record.Sample;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.Optional;

/** The check of one answer: first it is shown the reports near it, then it holds their objects against what it asserts. */
final class Trial {
    /** Far more outsiders than a right answer has nearby. A wrong one is exposed by any of them. */
    private static final int MOST_OUTSIDERS = 200_000;

    private static final int MOST_SHOWN = 24;

    final Sieve sieve;
    final Assertion assertion;
    private final Sample sample;
    private final Fleet fleet;
    private final IntOpenHashSet excluded = new IntOpenHashSet();
    private final IntOpenHashSet suspects = new IntOpenHashSet();

    Trial(Sample sample, City city) {
        this.sample = sample;
        fleet = city.fleet();
        sieve = fleet.labels().sieve(sample.getQuery().getFilter());
        assertion = sample.getQuery().getNearest().hasRoad()
                ? RoadAssertion.of(sample, city)
                : Assertion.of(sample, fleet.ids());
        for (int i = 0; i < sample.getQuery().getExcludeCount(); i++) {
            excluded.add(fleet.ids().objectOf(sample.getQuery().getExcludeBytes(i)));
        }
    }

    /**
     * May be called from several threads.
     *
     * @param marked whether its object may have the mark at any time
     */
    void show(Fix fix, boolean marked) {
        if ((sieve.passes(fix, false) || (marked && sieve.passes(fix, true))) && assertion.mayCover(fix)) {
            synchronized (suspects) {
                if (suspects.size() < 2 * sample.getObjectsCount() + MOST_OUTSIDERS) {
                    suspects.add(fix.object);
                }
            }
        }
    }

    Optional<Finding> judge(History history, MarkLog marks, Doubts doubts) {
        Int2IntOpenHashMap indexOf = new Int2IntOpenHashMap();
        for (int index = 0; index < sample.getObjectsCount(); index++) {
            int object = sample.getObjects(index);
            if (indexOf.containsKey(object)) {
                return finding(Finding.Kind.WRONG_ANSWER, idOf(object) + " is doubled." + history.describe(object));
            }
            indexOf.put(object, index);
            suspects.add(object);
        }
        String flaw = assertion.flaw();
        if (flaw != null) {
            return finding(Finding.Kind.WRONG_ANSWER, flaw);
        }
        for (int object : suspects.toIntArray()) {
            int index = indexOf.getOrDefault(object, -1);
            List<History.State> states = history.states(object, sample.getSnapshot(), sample.getSnapshot());
            IntArrayList fitting = new IntArrayList(states.size());
            for (History.State state : states) {
                if (fits(object, index, state, history, marks)) {
                    fitting.add(state.round());
                }
            }
            if (fitting.isEmpty()) {
                String fault = index < 0 ? " is missing." : " should not be there, or not as it is.";
                return finding(
                        Finding.Kind.WRONG_ANSWER,
                        idOf(object) + fault + history.describe(object) + marks.describe(object));
            }
            if (fitting.size() < states.size() && !doubts.narrow(object, sample.getSnapshot(), fitting)) {
                return finding(
                        Finding.Kind.UNKNOWN_WRITE_FLICKERS,
                        "No one order of events gives %s these sequence numbers, by snapshot: %s%s"
                                .formatted(idOf(object), doubts.forget(object), history.describe(object)));
            }
        }
        return Optional.empty();
    }

    private boolean fits(int object, int index, History.State state, History history, MarkLog marks) {
        if (index < 0 && (state.mayBeAbsent() || excluded.contains(object))) {
            return true;
        }
        if (!state.mayBePresent() || excluded.contains(object)) {
            return false;
        }
        Fix fix = history.report(object, state.round());
        long snapshot = sample.getSnapshot();
        return (marks.mayBe(false, object, snapshot, snapshot) && fits(index, state, fix, false))
                || (marks.mayBe(true, object, snapshot, snapshot) && fits(index, state, fix, true));
    }

    private boolean fits(int index, History.State state, Fix fix, boolean marked) {
        Filter filter = sample.getQuery().getFilter();
        if (filter.hasMaxAgeSeconds()) {
            boolean unsure = state.applied() == Fates.UNKNOWN;
            if (unsure
                    ? index < 0
                    : (sample.getSnapshot() - state.applied()) / 1000 > Math.round(1000 * filter.getMaxAgeSeconds())) {
                return index < 0;
            }
        }
        if (index < 0) {
            return !sieve.passes(fix, marked) || assertion.allowsOutsider(fix);
        }
        return sieve.passes(fix, marked)
                && assertion.allowsMember(index, fix)
                && (sample.getRoundsCount() == 0 || isDescribedBy(index, state, fix, marked));
    }

    private boolean isDescribedBy(int index, History.State state, Fix fix, boolean marked) {
        int labels = Samples.hashOf(fleet.labels().tagsOf(fix), marked ? List.of(Traits.CLAIMED) : List.of());
        if (sample.getLonE7(index) != fix.lonE7
                || sample.getLatE7(index) != fix.latE7
                || sample.getLabels(index) != labels) {
            return false;
        }
        if (sample.getRounds(index) == state.round()) {
            return state.applied() == Fates.UNKNOWN || state.applied() == sample.getReported(index);
        }
        // A standing query need not hear of a new report from the same place.
        return sample.getKind() != Sample.Kind.ONE_SHOT && sample.getRounds(index) < state.round();
    }

    private Optional<Finding> finding(Finding.Kind kind, String fault) {
        String query = TextFormat.printer().emittingSingleLine(true).printToString(sample.getQuery());
        StringBuilder detail = new StringBuilder("%s %s at snapshot %d: %s\n    The query: %.400s\n    Its %d members:"
                .formatted(
                        sample.getKind(),
                        sample.getName(),
                        sample.getSnapshot(),
                        fault,
                        query,
                        sample.getObjectsCount()));
        for (int index = 0; index < Math.min(sample.getMetersCount(), MOST_SHOWN); index++) {
            detail.append("\n      %s seq %d at (%d, %d), %.4f m, reported %d"
                    .formatted(
                            idOf(sample.getObjects(index)),
                            sample.getRounds(index),
                            sample.getLonE7(index),
                            sample.getLatE7(index),
                            sample.getMeters(index),
                            sample.getReported(index)));
            detail.append(index < sample.getCostsCount() ? ", cost " + sample.getCosts(index) : "");
        }
        return Optional.of(
                Finding.newBuilder().setKind(kind).setDetail(detail.toString()).build());
    }

    private String idOf(int object) {
        return fleet.ids().text(object);
    }
}
