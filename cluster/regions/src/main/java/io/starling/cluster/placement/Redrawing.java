package io.starling.cluster.placement;

import io.starling.cluster.wire.PlaceSample;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the boxes near one size. The map is a tree that cuts the globe in two again and again, and it has one kind of
 * change: a branch is drawn anew, into as many boxes as its cost calls for.
 */
final class Redrawing {
    private static final Logger LOG = LoggerFactory.getLogger(Redrawing.class);

    private static final double LEAST_OF_WANTED = 0.75;
    private static final int SAMPLES_PER_BOX = 256;
    private static final int MOST_SAMPLES = 1 << 15;

    /** Fewer boxes are never urgent, so a branch waits this many times as long as loading it would take. */
    private static final double PATIENCE = 100;

    /** @param wanted how many boxes it should have, with the fraction */
    private record Branch(String path, int boxes, double wanted, Cost sum) {}

    private final Draft draft;
    private final Costs costs;
    private final Crowds crowds;
    private final Redundancy redundancy;
    private final Budget budget;

    /** By path, for how many seconds a branch has had too many boxes. */
    private Map<String, Double> tooFine = new HashMap<>();

    Redrawing(Draft draft, Costs costs, Crowds crowds, Redundancy redundancy, Budget budget) {
        this.draft = draft;
        this.costs = costs;
        this.crowds = crowds;
        this.redundancy = redundancy;
        this.budget = budget;
    }

    /**
     * Divides the boxes that are too large.
     *
     * @param mayLoad whether the budget allows it. A box that has yet to serve may be divided anyway.
     */
    void divide(double seconds, boolean mayLoad) {
        List<Tile> hot = new ArrayList<>();
        // While hosts lack boxes, as when many have joined, a box is divided as soon as it can be.
        double mostBoxes = draft.tiles.size() < LEAST_OF_WANTED * costs.boxes() ? Drawing.LARGEST_PART : slack();
        for (Tile tile : draft.tiles.values()) {
            Cost cost = tile.cost;
            double boxes = cost.size() / costs.boxSize();
            double excess = Math.max(boxes - mostBoxes, crowds.copiesFor(cost) / tile.copies.size() - 1);
            cost.tooLarge.add(cost.known ? excess / costs.tolerance() : -1, seconds);
            if (cost.tooLarge.suspected() && tile.redraws == null) {
                tile.sample = samplesFor(boxes);
                hot.add(tile);
            } else {
                cost.sample = null;
                cost.indivisible = false;
            }
        }
        hot.sort(Comparator.comparingDouble(tile -> -tile.cost.size()));
        for (Tile tile : hot) {
            if (tile.cost.tooLarge.proven() && (!tile.isServed() || mayLoad)) {
                divide(tile);
                tile.dividing = !tile.cost.indivisible;
            }
        }
        redundancy.fillHoles();
    }

    /**
     * Divides the boxes that are too large for a host's memory, whatever their work. A pile gets a box of its own spot,
     * so that only the queries which need that spot go without answers.
     */
    void divideUnfit() {
        for (Tile tile : List.copyOf(draft.tiles.values())) {
            PlaceSample sample = tile.unfitSample;
            if (sample != null && tile.redraws == null && !tile.isServed()) {
                List<Drawing.Part> parts =
                        Pile.in(sample).map(pile -> pile.cutOut(tile, sample)).orElseGet(() -> halve(tile, sample));
                if (parts.size() > 1) {
                    redraw(tile.path, parts);
                }
            }
        }
    }

    /** Draws fewer boxes where there have long been too many. */
    void join(double seconds) {
        Map<String, Double> before = tooFine;
        tooFine = new HashMap<>();
        List<Branch> due = new ArrayList<>();
        review("", new ArrayList<>(draft.tiles.values()), before, seconds, due);
        for (Branch branch : due) {
            List<Tile> old = List.copyOf(draft.under(branch.path));
            boolean one = Math.round(branch.wanted) <= 1;
            for (Tile tile : one ? List.<Tile>of() : old) {
                tile.sample = Math.max(tile.sample, samplesFor(tile.cost.size() / costs.boxSize()));
            }
            if (budget.allowsLoading() && (one || old.stream().allMatch(tile -> sampleOf(tile) != null))) {
                List<Drawing.Part> parts = one ? List.of(whole(branch, old)) : draw(branch.path, old);
                tooFine.remove(branch.path);
                if (parts.size() <= 0.75 * old.size()) {
                    redraw(branch.path, parts);
                    redundancy.fillHoles();
                }
            }
        }
    }

    /**
     * Two copies are asked, since one may be too busy to answer. A request stands for as long as its reason does, so
     * a pile costs no edits.
     */
    void askForSamples() {
        for (Tile tile : draft.tiles.values()) {
            List<Copy> asked = tile.sample == 0
                    ? List.of()
                    : tile.copies.stream()
                            .sorted(Comparator.comparing(copy -> copy.share() == 0))
                            .limit(2)
                            .toList();
            for (Copy copy : tile.copies) {
                int places = copy.record.getRegion().getSample();
                int wanted = asked.contains(copy) ? tile.sample : 0;
                if (wanted == 0 ? places > 0 : 2 * places < wanted) {
                    draft.setSample(copy, wanted);
                }
            }
        }
    }

    /** A box may be this many times too large, and a branch have this many times too many. */
    private double slack() {
        return Drawing.LARGEST_PART * (1 + costs.tolerance());
    }

    private static int samplesFor(double boxes) {
        return (int) Math.min(MOST_SAMPLES, SAMPLES_PER_BOX * (boxes + 1));
    }

    /** A spare copy has no queries to show, so its sample will do only if they hardly count. */
    private static @Nullable PlaceSample sampleOf(Tile tile) {
        PlaceSample best = null;
        for (Copy copy : tile.copies) {
            if (copy.report != null
                    && copy.report.hasSample()
                    && copy.record.getRegion().getSample() > 0) {
                PlaceSample sample = copy.report.getSample();
                boolean telling = copy.share() > 0 || tile.cost.ofOwnQueries() < tile.cost.ofObjects / 4;
                best = telling && (best == null || places(sample) > places(best)) ? sample : best;
            }
        }
        return best;
    }

    private void divide(Tile tile) {
        PlaceSample sample = sampleOf(tile);
        if (sample == null) {
            return;
        }
        PlaceSample before = tile.cost.sample;
        tile.cost.sample = sample;
        // A few places draw a poor map, so it waits for as long as more come and the hosts carry them with ease.
        boolean ripe = 4 * places(sample) >= tile.sample
                || (before != null && places(sample) <= 1.25 * places(before))
                || tile.any(copy -> copy.worker != null && copy.worker.threadBusy() > Budget.THREAD_SHARE);
        if (ripe && !sample.equals(before)) {
            List<Drawing.Part> parts = draw(tile.path, List.of(tile));
            tile.cost.indivisible = parts.size() == 1;
            if (parts.size() > 1) {
                redraw(tile.path, parts);
            }
        }
    }

    private List<Drawing.Part> halve(Tile tile, PlaceSample objects) {
        Drawing drawing = new Drawing((tile.cost.ofObjects + tile.cost.ofServing) / 2, costs.boxesPerThread());
        drawing.add(objects, tile.box, tile.cost);
        return drawing.draw(tile.path, tile.box);
    }

    private static int places(PlaceSample sample) {
        return sample.getObjectsCount() / 2 + sample.getWeightsCount();
    }

    private List<Drawing.Part> draw(String path, List<Tile> old) {
        Drawing drawing = new Drawing(costs.boxSize(), costs.boxesPerThread());
        for (Tile tile : old) {
            PlaceSample sample = sampleOf(tile);
            drawing.add(sample == null ? PlaceSample.getDefaultInstance() : sample, tile.box, tile.cost);
        }
        return drawing.draw(path, around(old));
    }

    private static Drawing.Part whole(Branch branch, List<Tile> old) {
        return new Drawing.Part(branch.path, around(old), branch.sum);
    }

    private static Box around(List<Tile> tiles) {
        return tiles.stream().map(tile -> tile.box).reduce(Box::joinedWith).orElseThrow();
    }

    /** Leaves the new boxes without copies. Old ones that serve nothing go at once. */
    private void redraw(String path, List<Drawing.Part> parts) {
        List<Tile> old = draft.takeOut(path);
        LOG.info("Drawing {} boxes in place of {}", parts.size(), old.size());
        boolean served = old.stream().anyMatch(Tile::isServed);
        for (Tile tile : old) {
            for (Copy copy : List.copyOf(tile.copies)) {
                if (!served || copy.builds()) {
                    draft.end(copy);
                } else {
                    draft.setSample(copy, 0);
                }
            }
        }
        if (served) {
            draft.outgoing.put(path, old);
        }
        for (Drawing.Part part : parts) {
            part.cost().copiesNeeded = Math.max(part.cost().copiesNeeded - 0.5, crowds.copiesFor(part.cost()));
            draft.addTile(part.box(), part.path(), part.cost()).redraws = served ? path : null;
        }
    }

    private boolean fitsAnyHost(double bytes) {
        return draft.workers.stream().anyMatch(worker -> bytes <= worker.host.roomBytes());
    }

    /**
     * Adds the branches that are due, and returns the sum of this one's costs. The smallest go first, since they are
     * the cheapest, unless a larger one should be a single box.
     */
    private Cost review(String path, List<Tile> tiles, Map<String, Double> before, double seconds, List<Branch> due) {
        Cost sum = new Cost();
        if (tiles.size() == 1) {
            Cost cost = tiles.get(0).cost;
            sum.add(cost, 1, 1);
            sum.ofQueries = cost.ofOwnQueries();
            sum.known = cost.known && tiles.get(0).isSteady();
            return sum;
        }
        int dueBefore = due.size();
        int middle = 1;
        while (tiles.get(middle).path.charAt(path.length()) == '0') {
            middle++;
        }
        Cost low = review(path + "0", tiles.subList(0, middle), before, seconds, due);
        Cost high = review(path + "1", tiles.subList(middle, tiles.size()), before, seconds, due);
        sum.add(low, 1, 1);
        sum.add(high, 1, 1);
        sum.known = low.known && high.known;
        double wanted = Math.min(sum.size() / costs.boxSize(), (sum.objects + sum.queries) / Drawing.LEAST_PLACES);
        if (sum.known && tiles.size() > slack() * wanted && fitsAnyHost(sum.bytes / Math.max(1, wanted))) {
            double waited = before.getOrDefault(path, 0.0) + seconds;
            tooFine.put(path, waited);
            boolean one = Math.round(wanted) <= 1;
            if (waited > Lifecycle.LATE_SECONDS + PATIENCE * Budget.seconds(sum, 1)
                    && (one || due.size() == dueBefore)) {
                due.subList(dueBefore, due.size()).clear();
                due.add(new Branch(path, tiles.size(), wanted, sum));
            }
        }
        return sum;
    }
}
