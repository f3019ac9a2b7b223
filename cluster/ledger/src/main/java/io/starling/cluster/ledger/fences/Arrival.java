package io.starling.cluster.ledger.fences;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** How a visit began. */
public record Arrival(int slot, long snapshot, int ordinal, long enteredMillis) {
    /** Takes the first visit in a fence's list. */
    static List<Arrival> listFrom(Visits visits, int first) {
        List<Arrival> arrivals = new ArrayList<>();
        for (int visit = first; visit != Visits.NONE; visit = visits.nextInFence(visit)) {
            arrivals.add(new Arrival(
                    visits.slot(visit), visits.snapshot(visit), visits.ordinal(visit), visits.enteredMillis(visit)));
        }
        arrivals.sort(Comparator.comparingLong(Arrival::snapshot)
                .thenComparingInt(Arrival::ordinal)
                .thenComparingInt(Arrival::slot));
        return arrivals;
    }
}
