package io.starling.client;

import io.starling.api.v1.Center;
import io.starling.api.v1.Member;
import java.util.List;
import java.util.Optional;

/**
 * A standing query's whole result at one moment.
 *
 * @param version of the query that it answers, or 0 before the first result
 * @param snapshot at which it is exact, in microseconds since 1970; it never decreases
 * @param stale whether it may be over 500 ms behind the writes
 * @param members by distance or cost by road, then by id; none if the query only counts them
 * @param count how many members it has
 * @param map for a query by road, the hash of the map that it is exact for, and else empty
 * @param offRoad whether the place of a query by road is too far from any road to have members
 * @param center for a query with {@code of}, the report that it is exact for, unless that object is absent
 */
public record QueryResult(
        long version,
        long snapshot,
        boolean stale,
        List<Member> members,
        int count,
        String map,
        boolean offRoad,
        Optional<Center> center) {
    /** One that is neither by road nor around an object. */
    public QueryResult(long version, long snapshot, boolean stale, List<Member> members, int count) {
        this(version, snapshot, stale, members, count, "", false, Optional.empty());
    }
}
