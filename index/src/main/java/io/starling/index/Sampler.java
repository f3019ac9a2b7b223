package io.starling.index;

/** Picks objects and queries at even steps through their tables, whose order has nothing to do with their places. */
final class Sampler {
    private Sampler() {}

    static void sample(Fleet fleet, StandingQueries queries, int most, PlaceSink sink) {
        ObjectTable table = fleet.table;
        int step = fleet.size() / most + 1;
        for (int slot = 0; slot < table.slots(); slot += step) {
            if (table.is(slot, ObjectTable.PRESENT)) {
                sink.object(Packed.lon(table.place(slot)), Packed.lat(table.place(slot)));
            }
        }
        step = (queries.size() - queries.guests()) / most + 1;
        for (int handle = 0; handle < queries.handles(); handle += step) {
            StandingQuery query = queries.find(handle);
            if (query != null && query.announced && !queries.isGuest(query)) {
                sink.query(query.lonE7, query.latE7, query.coverMeters(), query.weight());
            }
        }
    }
}
