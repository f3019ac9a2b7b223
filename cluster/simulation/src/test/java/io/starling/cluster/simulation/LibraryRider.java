package io.starling.cluster.simulation;

import io.starling.api.v1.Center;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.client.Changes;
import io.starling.client.QueryResult;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import io.starling.client.WatchListener;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.model.Centres;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** A subscriber that leaves streams and failovers to the Java client, and tells the history what that shows it. */
final class LibraryRider {
    /** One standing query, through all its versions. */
    private final class Held implements WatchListener {
        final List<Query> versions = new ArrayList<>(List.of(inputs.query()));
        final boolean moves = random.nextBoolean();
        final StandingQuery query = client.watch("library-" + names++, versions.get(0), moves, this);

        /** What the changes add up to. */
        final Set<String> ids = new HashSet<>();

        long snapshot = history.newestSnapshot();
        boolean toldStale;

        @Override
        public void onResult(StandingQuery same, Changes changes) {
            // The client would only log what a listener throws.
            try {
                boolean consistent = changes.left().stream().allMatch(member -> ids.remove(member.getId()))
                        && changes.entered().stream().allMatch(member -> ids.add(member.getId()))
                        && changes.moved().stream().allMatch(member -> ids.contains(member.getId()));
                if (!consistent) {
                    throw new Violation(Promise.CONTRACT, query.name() + " was told of a change that does not fit");
                }
                look();
            } catch (RuntimeException | AssertionError failure) {
                fail(failure);
            }
        }

        @Override
        public void onStale(StandingQuery same, boolean stale) {
            if (stale == toldStale) {
                fail(new Violation(Promise.CONTRACT, query.name() + " was told twice that stale is " + stale));
            }
            toldStale = stale;
        }

        @Override
        public void onError(StandingQuery same, StarlingException error) {
            fail(error);
        }

        void look() {
            QueryResult result = query.result();
            if (result.version() == 0) {
                return;
            }
            String what = query.name() + " v" + result.version();
            if (!ids.equals(result.members().stream().map(Member::getId).collect(Collectors.toSet()))) {
                throw new Violation(Promise.CONTRACT, "the changes of " + what + " do not add up to its result");
            }
            history.requireAtLeast(what, result.snapshot(), snapshot);
            snapshot = result.snapshot();
            Query asked = RoadInputs.on(versions.get((int) result.version() - 1), result.map());
            Center centre = result.center().orElse(Centres.isIn(asked) ? Centres.ABSENT : Center.getDefaultInstance());
            boolean idsOnly = !moves && !asked.hasNearest() && !asked.hasIds();
            if (!result.stale()) {
                var shown = new Oracle.Shown(asked, snapshot, result.members(), idsOnly, centre);
                history.calledFresh(what, Cluster.CLIENTS, snapshot, world.nanos(), List.of(shown));
            }
            history.answered(oracle -> oracle.checkStanding(
                    what,
                    new Oracle.Shown(asked, result.snapshot(), result.members(), idsOnly, centre),
                    result.count()));
        }

        boolean isFresh() {
            return query.version() == versions.size() && !query.isStale() && !toldStale;
        }
    }

    private final StarlingClient client;
    private final World world;
    private final Inputs inputs;
    private final History history;
    private final SplittableRandom random;
    private final List<Held> held = new ArrayList<>();
    private int names;

    LibraryRider(StarlingClient client, World world, Inputs inputs, History history) {
        this.client = client;
        this.world = world;
        this.inputs = inputs;
        this.history = history;
        random = world.random().split();
        for (int count = random.nextInt(1, 8); count > 0; count--) {
            held.add(new Held());
        }
    }

    /** Reads a result between changes, when only progress and the clock speak for it. */
    void look() {
        held.get(random.nextInt(held.size())).look();
    }

    void act() {
        int index = random.nextInt(held.size());
        Held one = held.get(index);
        int choice = random.nextInt(10);
        if (choice == 0) {
            one.query.close();
            held.set(index, new Held());
        } else if (choice < 3) {
            ask(inputs.query());
        } else {
            Query old = one.versions.get(one.versions.size() - 1);
            one.versions.add(random.nextBoolean() ? inputs.moved(old) : inputs.query());
            one.query.replace(one.versions.get(one.versions.size() - 1));
        }
    }

    boolean isFresh() {
        return held.stream().allMatch(Held::isFresh);
    }

    private void ask(Query query) {
        String what = "a query through the library";
        long least = history.newestSnapshot();
        var unused = client.query(query)
                .thenAccept(answer -> world.after(0, () -> {
                    history.requireAtLeast(what, answer.getSnapshot(), least);
                    history.answered(oracle -> oracle.checkAnswer(what, query, answer));
                }));
    }

    private void fail(Throwable failure) {
        world.after(0, () -> {
            throw new AssertionError(failure.getMessage(), failure);
        });
    }

    @Override
    public String toString() {
        return "the library's queries are not all fresh: "
                + held.stream()
                        .filter(one -> !one.isFresh())
                        .map(one -> one.query.name() + " shows v" + one.query.version() + " of " + one.versions.size())
                        .toList();
    }
}
