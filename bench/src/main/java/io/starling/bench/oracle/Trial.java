package io.starling.bench.oracle;

import com.google.protobuf.TextFormat;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Ids;
import io.starling.bench.record.Finding;
import io.starling.bench.record.Sample;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.Optional;

/** The check of one answer: first it is shown the reports near it, then it holds their objects against its claim. */
final class Trial {
    /** Far more outsiders than a right answer has nearby. A wrong one is exposed by any of them. */
    private static final int MOST_OUTSIDERS = 200_000;

    private static final int MOST_SHOWN = 24;

    final Sample sample;
    final Claim claim;
    private final IntOpenHashSet suspects = new IntOpenHashSet();

    Trial(Sample sample) {
        this.sample = sample;
        this.claim = Claim.of(sample);
    }

    /** The city's filters use nothing but {@code all}. */
    boolean passesFilter(int tagSet) {
        return Fleet.TAG_SETS
                .get(tagSet)
                .containsAll(sample.getQuery().getFilter().getAllList());
    }

    /** May be called from several threads. */
    void show(int object, Fix fix) {
        if (claim.mayCover(fix)) {
            synchronized (suspects) {
                if (suspects.size() < 2 * sample.getObjectsCount() + MOST_OUTSIDERS) {
                    suspects.add(object);
                }
            }
        }
    }

    Optional<Finding> judge(History history, Doubts doubts) {
        Int2IntOpenHashMap indexOf = new Int2IntOpenHashMap();
        for (int index = 0; index < sample.getObjectsCount(); index++) {
            int object = sample.getObjects(index);
            if (indexOf.containsKey(object)) {
                return finding(Finding.Kind.WRONG_ANSWER, idOf(object) + " is doubled." + history.describe(object));
            }
            indexOf.put(object, index);
            suspects.add(object);
        }
        String flaw = claim.flaw();
        if (flaw != null) {
            return finding(Finding.Kind.WRONG_ANSWER, flaw);
        }
        for (int object : suspects.toIntArray()) {
            int index = indexOf.getOrDefault(object, -1);
            List<History.State> states = history.states(object, sample.getSnapshot(), sample.getSnapshot());
            IntArrayList fitting = new IntArrayList(states.size());
            for (History.State state : states) {
                if (fits(object, index, state, history)) {
                    fitting.add(state.round());
                }
            }
            if (fitting.isEmpty()) {
                String fault = index < 0 ? " is missing." : " should not be there, or not as it is.";
                return finding(Finding.Kind.WRONG_ANSWER, idOf(object) + fault + history.describe(object));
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

    private boolean fits(int object, int index, History.State state, History history) {
        if (index < 0 && state.mayBeAbsent()) {
            return true;
        }
        if (!state.mayBePresent()) {
            return false;
        }
        Fix fix = history.report(object, state.round());
        return index < 0
                ? !passesFilter(fix.tagSet) || claim.allowsOutsider(object, fix)
                : passesFilter(fix.tagSet) && claim.allowsMember(index, state, fix);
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
        }
        return Optional.of(
                Finding.newBuilder().setKind(kind).setDetail(detail.toString()).build());
    }

    private static String idOf(int object) {
        return Ids.of(object).toStringUtf8();
    }
}
