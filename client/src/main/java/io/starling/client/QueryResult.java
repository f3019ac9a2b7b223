package io.starling.client;

import io.starling.api.v1.Member;
import java.util.List;

/**
 * A standing query's whole result at one moment.
 *
 * @param version of the query that it answers, or 0 before the first result
 * @param snapshot at which it is exact, in microseconds since 1970; it never decreases
 * @param stale whether it may be over 500 ms behind the writes
 * @param members by distance, then by id; none if the query only counts them
 * @param count how many members it has
 */
public record QueryResult(long version, long snapshot, boolean stale, List<Member> members, int count) {}
