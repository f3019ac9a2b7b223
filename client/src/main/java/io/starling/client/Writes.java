package io.starling.client;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.util.List;

/** Short ways to make a write. */
public final class Writes {
    private Writes() {}

    /** Starts a position report. The builder takes speed, heading, expiry, epoch and {@link #tags}. */
    public static Write.Builder update(String id, long seq, double lon, double lat) {
        return Write.newBuilder().setId(id).setSeq(seq).setLon(lon).setLat(lat);
    }

    public static Tags tags(String... tags) {
        return Tags.newBuilder().addAllValues(List.of(tags)).build();
    }

    public static Write.Builder remove(String id, long seq) {
        return Write.newBuilder().setOp(Write.Op.REMOVE).setId(id).setSeq(seq);
    }

    /**
     * Adds a mark if the object matches the condition and lacks the mark, so that of racing claims exactly one wins.
     *
     * @param key names this attempt: for ten minutes, a write to this object with the same key gets the first outcome
     */
    public static Write claim(String id, String mark, Filter.Builder condition, String key) {
        return mark(
                id,
                Mark.newBuilder()
                        .addAdd(mark)
                        .setCondition(condition.clone().addNone(mark))
                        .setKey(key));
    }

    /** Drops a mark. The key must differ from that of the claim. */
    public static Write release(String id, String mark, String key) {
        return mark(id, Mark.newBuilder().addDrop(mark).setKey(key));
    }

    public static Write mark(String id, Mark.Builder mark) {
        return Write.newBuilder().setOp(Write.Op.MARK).setId(id).setMark(mark).build();
    }
}
