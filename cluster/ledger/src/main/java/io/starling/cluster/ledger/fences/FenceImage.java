package io.starling.cluster.ledger.fences;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.Editions;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.rows.StreamHash;
import io.starling.cluster.wire.FenceHead;
import io.starling.cluster.wire.FencePage;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.PrimitiveIterator;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A table's visits as they were at one moment. Right copies give the very same pages, but for {@link VisitedFences}. */
public final class FenceImage {
    public static final int PAGE_SLOTS = 256;

    /** Under a megabyte, even if all are leaving. */
    private static final int PAGE_VISITS = 8192;

    /** Stored with a visit's flags, for {@link Visits.Departure#leftBehind}. */
    private static final int LEFT_BEHIND = 1 << 16;

    private static final int NUMBERS_TAG = FencePage.NUMBERS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    public final FenceHead head;

    private final int slots;
    private final Visits visits;
    private final Words ahead;
    private final List<FencePage> deferred;
    private final List<Supplier<FencePage>> visited;
    private final Editions editions;
    /** Where each page of visits begins, and then where the last ends. It is empty until they are needed. */
    private final List<Start> starts = new ArrayList<>();

    /** After so many of the slot's visits. */
    private record Start(int slot, int skipped) {}

    FenceImage(
            FenceHead head,
            int slots,
            Visits visits,
            Words ahead,
            List<FencePage> deferred,
            List<Supplier<FencePage>> visited,
            Editions editions) {
        this.head = head;
        this.slots = slots;
        this.visits = visits;
        this.ahead = ahead;
        this.deferred = deferred;
        this.visited = visited;
        this.editions = editions;
    }

    public int pageCount() {
        return visitPages() + deferred.size() + visited.size();
    }

    private boolean isBlank() {
        return visits.count() == 0 && head.getMet() == head.getSeen();
    }

    private int visitPages() {
        if (starts.isEmpty()) {
            for (int slot = 0, room = 0; slot < slots && !isBlank(); slot++) {
                if (slot % PAGE_SLOTS == 0) {
                    starts.add(new Start(slot, 0));
                    room = PAGE_VISITS;
                }
                for (; room < visits.countOf(slot); room += PAGE_VISITS) {
                    starts.add(new Start(slot, room));
                }
                room -= visits.countOf(slot);
            }
            starts.add(new Start(slots, 0));
        }
        return starts.size() - 1;
    }

    public FencePage page(int number) {
        if (number >= pageCount() - visited.size()) {
            return visited.get(number - (pageCount() - visited.size())).get();
        } else if (number >= visitPages()) {
            return deferred.get(number - visitPages());
        }
        var page = FencePage.newBuilder();
        save(starts.get(number), starts.get(number + 1), page::addNumbers);
        return page.build();
    }

    /** The hash that one page with all of the {@link #PAGE_SLOTS} from this one on would have, however large that would be. */
    public long digestFrom(int slot) {
        if (isBlank()) {
            return 0;
        }
        var from = new Start(slot, 0);
        var to = new Start(Math.min(slots, slot + PAGE_SLOTS), 0);
        long[] length = {0};
        save(from, to, number -> length[0] += CodedOutputStream.computeSInt64SizeNoTag(number));
        if (length[0] == 0) {
            return new StreamHash(0, 0).value();
        }
        var hash = new StreamHash(1 + CodedOutputStream.computeUInt64SizeNoTag(length[0]) + length[0], 0);
        hash.addVarint(NUMBERS_TAG);
        hash.addVarint(length[0]);
        save(from, to, number -> hash.addVarint(CodedOutputStream.encodeZigZag64(number)));
        return hash.value();
    }

    public long digestOfDeferred() {
        long digest = 0;
        for (FencePage page : deferred) {
            digest = IdBytes.longHash(page.toByteArray(), 0, page.getSerializedSize(), digest);
        }
        return digest;
    }

    private void save(Start from, Start to, LongConsumer out) {
        for (int slot = from.slot; slot < to.slot + Math.min(1, to.skipped); slot++) {
            int first = slot == from.slot ? from.skipped : 0;
            int end = slot == to.slot ? to.skipped : visits.countOf(slot);
            if (end > 0 || ahead.get(slot) > head.getMet()) {
                out.accept(slot);
                out.accept(Math.max(0, ahead.get(slot) - head.getMet()));
                out.accept(end == 0 ? 0 : visits.downMicros(slot));
                out.accept(end - first);
            }
            for (int visit = visits.first(slot), place = 0; place < end; visit = visits.next(visit), place++) {
                if (place >= first) {
                    save(visit, out);
                }
            }
        }
    }

    private void save(int visit, LongConsumer out) {
        out.accept(visits.fence(visit));
        out.accept(head.getLastEvent() - visits.snapshot(visit));
        out.accept(visits.ordinal(visit));
        out.accept(visits.snapshot(visit) / 1000 - visits.enteredMillis(visit));
        Visits.Departure departure = visits.departure(visit);
        out.accept(visits.flags(visit) | (departure != null && departure.leftBehind() ? LEFT_BEHIND : 0));
        if (departure != null) {
            Sighting seen = departure.sighting();
            out.accept(departure.since());
            out.accept(seen.epoch());
            out.accept(seen.seq());
            out.accept(seen.lonE7());
            out.accept(seen.latE7());
            out.accept(seen.millis());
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
        int ordinal = (int) in.nextLong();
        long enteredMillis = snapshot / 1000 - in.nextLong();
        int flags = (int) in.nextLong();
        visits.setArrival(visit, snapshot, ordinal, enteredMillis, flags & ~LEFT_BEHIND);
        if (visits.has(visit, Visits.LEAVING)) {
            long since = in.nextLong();
            var seen =
                    new Sighting(in.nextLong(), in.nextLong(), (int) in.nextLong(), (int) in.nextLong(), in.nextLong());
            visits.setDeparture(visit, new Visits.Departure(since, seen, (flags & LEFT_BEHIND) != 0));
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
                        .setRebegun(visits.has(visit, Visits.REBEGUN))
                        .setDwelt(visits.has(visit, Visits.DWELT)));
            }
        }
        return stored;
    }
}
