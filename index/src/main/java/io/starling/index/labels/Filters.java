package io.starling.index.labels;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Filter;
import io.starling.index.store.Numbers;
import io.starling.model.Ages;
import io.starling.model.SpacePrefix;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps each filter once, for as long as queries have it. */
public final class Filters {
    private static final int[] NONE = {};

    private final LabelTable sets;
    private final Map<ByteString, LabelFilter> bySource = new HashMap<>();
    private final Numbers numbers = new Numbers();
    private @Nullable LabelFilter[] byNumber = {};

    public Filters(LabelTable sets) {
        this.sets = sets;
    }

    public LabelFilter acquire(Filter source) {
        // A message's own hash code loads protobuf's descriptors, which stalls a new host's first query for about 80
        // ms.
        ByteString key = source.toByteString();
        LabelFilter filter = bySource.get(key);
        if (filter == null) {
            filter = compile(key, source);
            bySource.put(key, filter);
            if (filter.number == byNumber.length) {
                byNumber = Arrays.copyOf(byNumber, 2 * filter.number + 1);
            }
            byNumber[filter.number] = filter;
        }
        return retain(filter);
    }

    public int thresholds(LabelFilter filter) {
        return Thresholds.of(filter, sets.ranges);
    }

    public LabelFilter get(int number) {
        return Objects.requireNonNull(byNumber[number]);
    }

    /** Whether they are too many to stay in the cache. */
    public boolean areMany() {
        return bySource.size() > 32;
    }

    public LabelFilter retain(LabelFilter filter) {
        filter.users++;
        return filter;
    }

    public void release(LabelFilter filter) {
        if (--filter.users == 0) {
            bySource.remove(filter.source);
            byNumber[filter.number] = null;
            numbers.giveBack(filter.number);
            for (int condition : filter.required) {
                sets.releaseCondition(condition);
            }
            for (int condition : filter.alternatives) {
                sets.releaseCondition(condition);
            }
        }
    }

    private LabelFilter compile(ByteString key, Filter source) {
        IntArrayList required = new IntArrayList(source.getAllCount() + source.getNoneCount());
        int space = SpacePrefix.spaceOf(source);
        if (space != SpacePrefix.DEFAULT) {
            required.add(Condition.having(sets.acquireTag(ByteString.copyFrom(SpacePrefix.bytes(space)))));
        }
        for (int i = 0; i < source.getAllCount(); i++) {
            addOnce(required, Condition.having(sets.acquireTag(source.getAllBytes(i))));
        }
        for (int i = 0; i < source.getNoneCount(); i++) {
            addOnce(required, Condition.lacking(sets.acquireTag(source.getNoneBytes(i))));
        }
        for (int i = 0; i < source.getWhereCount(); i++) {
            addOnce(required, sets.acquireRange(source.getWhere(i)));
        }
        IntArrayList alternatives = new IntArrayList(source.getAnyCount());
        for (int i = 0; i < source.getAnyCount(); i++) {
            addOnce(alternatives, Condition.having(sets.acquireTag(source.getAnyBytes(i))));
        }
        return new LabelFilter(
                numbers.take(),
                key,
                space != SpacePrefix.DEFAULT,
                required.toIntArray(),
                alternatives.isEmpty() ? NONE : alternatives.toIntArray(),
                Ages.lifeMicros(source));
    }

    private void addOnce(IntArrayList conditions, int condition) {
        if (conditions.contains(condition)) {
            sets.releaseCondition(condition);
        } else {
            conditions.add(condition);
        }
    }
}
