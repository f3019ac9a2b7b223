package io.starling.cluster.ledger.fences;

import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.model.SpacePrefix;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Joins the visits in one write of a restore with those of its object, which the judge has just read again. */
final class RestoredVisits {
    private final Fleet fleet;
    private final Judge judge;
    private final Catalog catalog;
    private final int slot;
    private final StoredObject stored;
    private final long exported;

    /** Without a report since, the backup has the last word on the object's visits. */
    private final boolean hasItsReport;

    RestoredVisits(Fleet fleet, Judge judge, Catalog catalog, int slot, StoredObject stored) {
        this.fleet = fleet;
        this.judge = judge;
        this.catalog = catalog;
        this.slot = slot;
        this.stored = stored;
        exported = Math.max(stored.getExported(), stored.getReported());
        hasItsReport = judge.object.state.epoch == stored.getEpoch() && judge.object.state.seq == stored.getSeq();
    }

    void apply(RestoreNews ofThisWrite) {
        Optional<RestoreNews> ofTheFirst =
                judge.inParts.has(slot) ? judge.inParts.newsOf(slot, fleet.id(slot), exported) : Optional.empty();
        RestoreNews news = ofTheFirst
                .map(first -> hasItsReport ? first : new RestoreNews(first.testimony(), false, false, first.earlier()))
                .orElse(ofThisWrite);
        Testimony testimony = news.testimony();
        // What the first write found is not at hand: below level 8, in a repeat, or after a report in between.
        boolean continues = judge.meter.on && stored.getEarlierVisits() && !news.restored() && ofTheFirst.isEmpty();
        boolean keeps = judge.editionsAwait && stored.getLaterVisits() && !continues;
        List<Map.Entry<Edition, StoredVisit>> known = stored.getVisitsList().stream()
                .flatMap(visit -> named(visit.getFence()).map(edition -> Map.entry(edition, visit)))
                .sorted(Comparator.comparingLong(visit -> visit.getKey().fence))
                .toList();
        known.forEach(visit -> join(visit.getKey(), visit.getValue(), news, continues));

        if (keeps) {
            judge.inParts.keep(slot, fleet.id(slot), exported, news);
        } else {
            judge.inParts.end(slot);
        }
        judge.awaitsVisits = judge.meter.on && stored.getLaterVisits() && (keeps || continues || !testimony.wasHere());
        judge.judge(false, judge.snapshot / 1000);
        judge.awaitsVisits = false;

        boolean decides = testimony.follows() && hasItsReport;
        if (decides && !stored.getEarlierVisits() && !stored.getLaterVisits()) {
            judge.endWaits(
                    LongOpenHashSet.toSet(known.stream().mapToLong(visit -> visit.getKey().fence)),
                    exported,
                    testimony.own());
        }
        if (decides || (hasItsReport && stored.getEarlierVisits() && ofTheFirst.isEmpty())) {
            stored.getEndedVisitsList().stream()
                    .flatMap(this::named)
                    .sorted(Comparator.comparingLong(edition -> edition.fence))
                    .forEach(edition -> judge.endWait(edition, exported));
        }
        judge.rearm();
    }

    private Stream<Edition> named(String fence) {
        return Stream.ofNullable(catalog.named(SpacePrefix.name(fleet.space(slot), fence), judge.seen));
    }

    private void join(Edition edition, StoredVisit visit, RestoreNews news, boolean continues) {
        Testimony testimony = news.testimony();
        boolean holds = judge.object.isInside(edition, judge.snapshot);
        boolean waitsLonger = !testimony.own() && edition.lengthenedBy > testimony.sharedThrough();
        boolean isLater = !testimony.own() && visit.getSnapshot() > testimony.sharedThrough();
        // Unless the restore has brought the visit's cause, this table has judged the same, and let the wait run out.
        boolean evenIfExpired = testimony.beginsVisits()
                && hasItsReport
                && (waitsLonger
                        || (news.restored() && stored.getReported() > testimony.sharedThrough())
                        || (isLater && (mayHaveCaused(news, edition) || judge.isVisiting(edition))));
        boolean ended = testimony.follows() && judge.endBefore(edition, visit, evenIfExpired);
        boolean begins = testimony.beginsVisits() && (holds || (hasItsReport && (isLater || waitsLonger)));
        boolean changed = news.restored() || (!continues && (begins || (testimony.follows() && hasItsReport && holds)));
        boolean begun =
                (ended || (changed && testimony.wasHere())) && judge.reenter(edition, visit, evenIfExpired, exported);
        boolean adds = continues ? holds : news.restored() && !testimony.wasHere();
        if (adds || begun || testimony.dates()) {
            judge.restore(edition, visit, adds, exported);
        }
    }

    private boolean mayHaveCaused(RestoreNews news, Edition edition) {
        Traits earlier = news.earlier();
        return news.restored()
                || news.otherFix()
                || fleet.cameExpired(slot)
                || (earlier != null
                        && edition.filter != null
                        && !earlier.matcher().test(edition.filter))
                || (!news.testimony().own()
                        && edition.isFromABackupAfter(news.testimony().sharedThrough()));
    }
}
