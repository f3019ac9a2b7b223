package io.starling.cluster.ledger.fences;

import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.Editions;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.wire.FenceHead;
import io.starling.cluster.wire.FencePage;
import io.starling.model.SpacePrefix;
import java.util.NoSuchElementException;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/** A table's visits as they were at one moment. Right copies give the very same pages. */
public final class FenceImage {
    public static final int PAGE_SLOTS = 256;

    public final FenceHead head;

    private final int slots;
    private final Visits visits;
    private final Words ahead;
    private final Editions editions;

    FenceImage(FenceHead head, int slots, Visits visits, Words ahead, Editions editions) {
        this.head = head;
        this.slots = slots;
        this.visits = visits;
        this.ahead = ahead;
        this.editions = editions;
    }

    public int pageCount() {
        return visits.count() == 0 && head.getMet() == head.getSeen() ? 0 : (slots + PAGE_SLOTS - 1) / PAGE_SLOTS;
    }

    public FencePage page(int number) {
        var page = FencePage.newBuilder();
        for (int slot = number * PAGE_SLOTS; slot < Math.min(slots, (number + 1) * PAGE_SLOTS); slot++) {
            int count = visits.countOf(slot);
            if (count > 0 || ahead.get(slot) > head.getMet()) {
                page.addNumbers(slot)
                        .addNumbers(Math.max(0, ahead.get(slot) - head.getMet()))
                        .addNumbers(count == 0 ? 0 : visits.downMicros(slot))
                        .addNumbers(count);
            }
            for (int visit = visits.first(slot); visit != Visits.NONE; visit = visits.next(visit)) {
                save(visit, page);
            }
        }
        return page.build();
    }

    private void save(int visit, FencePage.Builder page) {
        page.addNumbers(visits.fence(visit))
                .addNumbers(head.getLastEvent() - visits.snapshot(visit))
                .addNumbers(visits.ordinal(visit))
                .addNumbers(visits.snapshot(visit) / 1000 - visits.enteredMillis(visit))
                .addNumbers(visits.flags(visit));
        Visits.Departure departure = visits.departure(visit);
        if (departure != null) {
            Sighting seen = departure.sighting();
            page.addNumbers(departure.since())
                    .addNumbers(seen.epoch())
                    .addNumbers(seen.seq())
                    .addNumbers(seen.lonE7())
                    .addNumbers(seen.latE7())
                    .addNumbers(seen.millis());
        }
    }

    void load(FencePage page) {
        PrimitiveIterator.OfLong in = IntStream.range(0, page.getNumbersCount())
                .mapToLong(page::getNumbers)
                .iterator();
        try {
            while (in.hasNext()) {
                long slot = in.nextLong();
                Malformed.unless(slot >= 0 && slot < slots, "a visit lies beyond the last slot");
                long further = in.nextLong();
                ahead.set((int) slot, further == 0 ? 0 : head.getMet() + further);
                visits.setDownMicros((int) slot, in.nextLong());
                for (long count = in.nextLong(); count > 0; count--) {
                    load(visits.add((int) slot, in.nextLong()), in);
                }
            }
        } catch (NoSuchElementException e) {
            throw new Malformed("a page of visits breaks off", e);
        }
    }

    private void load(int visit, PrimitiveIterator.OfLong in) {
        long snapshot = head.getLastEvent() - in.nextLong();
        visits.setArrival(visit, snapshot, (int) in.nextLong(), snapshot / 1000 - in.nextLong(), (int) in.nextLong());
        if (visits.has(visit, Visits.LEAVING)) {
            long since = in.nextLong();
            var seen =
                    new Sighting(in.nextLong(), in.nextLong(), (int) in.nextLong(), (int) in.nextLong(), in.nextLong());
            visits.setDeparture(visit, new Visits.Departure(since, seen));
        }
    }

    /** Adds the slot's visits, for a backup. */
    public StoredObject.Builder addTo(StoredObject.Builder stored, int slot) {
        for (int visit = visits.first(slot); visit != Visits.NONE; visit = visits.next(visit)) {
            Edition fence = editions.of(visits.fence(visit), Long.MAX_VALUE);
            if (fence != null) {
                stored.addVisits(StoredVisit.newBuilder()
                        .setFence(SpacePrefix.plain(fence.name))
                        .setEntered(visits.enteredMillis(visit))
                        .setSnapshot(visits.snapshot(visit))
                        .setOrdinal(visits.ordinal(visit))
                        .setDwelt(visits.has(visit, Visits.DWELT)));
            }
        }
        return stored;
    }
}
