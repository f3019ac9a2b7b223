package io.starling.client;

import io.starling.api.v1.FieldValues;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Short ways to make a write. */
public final class Writes {
    private Writes() {}

    /** Starts a position report. The builder takes speed, heading, expiry, fix time, epoch, {@link #tags} and {@link #fields}. */
    public static Write.Builder update(String id, long seq, double lon, double lat) {
        return Write.newBuilder().setId(id).setSeq(seq).setLon(lon).setLat(lat);
    }

    public static Tags tags(String... tags) {
        return Tags.newBuilder().addAllValues(List.of(tags)).build();
    }

    public static FieldValues fields(Map<String, ? extends Number> values) {
        var fields = FieldValues.newBuilder();
        values.forEach((name, value) -> fields.putValues(name, value.doubleValue()));
        return fields.build();
    }

    /** Sets fields that no report touches, such as a rating. A {@link #mark} can also drop them. */
    public static Write setFields(String id, Map<String, ? extends Number> values, String key) {
        return mark(
                id,
                Mark.newBuilder().putAllSetFields(fields(values).getValuesMap()).setKey(key));
    }

    public static Write.Builder remove(String id, long seq) {
        return Write.newBuilder().setOp(Write.Op.REMOVE).setId(id).setSeq(seq);
    }

    /**
     * Adds a mark if the object is present, matches the condition and lacks the mark, so that of racing claims exactly one wins.
     *
     * @param key names this attempt: for ten minutes, a retry with the same key gets the first outcome
     */
    public static Write claim(String id, String mark, Filter.Builder condition, String key) {
        return mark(
                id,
                Mark.newBuilder()
                        .addAdd(mark)
                        .setCondition(condition.clone().addNone(mark))
                        .setKey(key));
    }

    /** The same, and the mark goes by itself after this time, so that a dispatcher that dies strands nobody. */
    public static Write claim(String id, String mark, Filter.Builder condition, String key, Duration ttl) {
        return expiring(claim(id, mark, condition, key), ttl);
    }

    /**
     * Gives marks a new time to live, if the object still has them all. Each renewal needs a key of its own.
     * It cannot tell who added the mark, so prefer {@link #hold} and {@link #renewHeld}.
     */
    public static Write renew(String id, List<String> marks, String key, Duration ttl) {
        var renewal = Mark.newBuilder().addAllAdd(marks).setKey(key);
        return expiring(mark(id, renewal.setCondition(Filter.newBuilder().addAllAll(marks))), ttl);
    }

    private static Write expiring(Write mark, Duration ttl) {
        return mark.toBuilder().setTtlSeconds(ttl.toNanos() / 1e9).build();
    }

    /**
     * A claim that belongs to a holder, such as a ride, and that goes by itself after this time unless it is renewed.
     * Each one that is made here has a new key. So after an unknown outcome, write the same one again.
     */
    public static Write hold(String id, String mark, Filter.Builder condition, String holder, Duration ttl) {
        var claim = Mark.newBuilder()
                .addAdd(mark)
                .setCondition(condition)
                .setHolder(holder)
                .setKey(UUID.randomUUID().toString());
        return expiring(mark(id, claim), ttl);
    }

    /** Extends all the holder's marks, also on an absent object. A conflict means that it has none any more. */
    public static Write renewHeld(String id, String holder, Duration ttl) {
        return expiring(mark(id, Mark.newBuilder().setHolder(holder).setRenew(true)), ttl);
    }

    /** Drops a mark if it is the holder's. The client gives it a new key each time that it is written. */
    public static Write releaseHeld(String id, String mark, String holder) {
        return mark(id, Mark.newBuilder().addDrop(mark).setHolder(holder));
    }

    /** Drops a mark, whoever holds it. The key must differ from that of the claim. */
    public static Write release(String id, String mark, String key) {
        return mark(id, Mark.newBuilder().addDrop(mark).setKey(key));
    }

    public static Write mark(String id, Mark.Builder mark) {
        return Write.newBuilder().setOp(Write.Op.MARK).setId(id).setMark(mark).build();
    }
}
