package io.starling.cluster.queries.mirrors;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Include;
import io.starling.api.v1.Query;
import io.starling.api.v1.Range;
import io.starling.cluster.port.Encodings;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** Says which objects a mirror holds: those of one space that pass a filter. It never limits their age. */
public final class MirrorKey {
    private static final int MOST_SINGLE_TAGS = 8;

    private final ByteString filter;
    private final int space;

    private MirrorKey(Filter filter) {
        this.filter = filter.toByteString();
        space = SpacePrefix.spaceOf(filter);
    }

    /**
     * Returns distinct keys, each of which passes every match of a valid filter: its first {@code all} tags one by one,
     * its {@code any} list, and last the whole of it. The order in which the filter lists things makes no difference to
     * a key.
     */
    public static List<MirrorKey> candidatesOf(Filter filter) {
        // A filter's unknown fields name its space.
        Filter space =
                Filter.newBuilder().setUnknownFields(filter.getUnknownFields()).build();
        var all = new TreeSet<>(filter.getAllList());
        var any = new TreeSet<>(filter.getAnyList());
        if (any.size() == 1) {
            all.add(any.pollFirst());
        }
        List<MirrorKey> keys = new ArrayList<>();
        all.stream()
                .limit(MOST_SINGLE_TAGS)
                .forEach(tag ->
                        keys.add(new MirrorKey(space.toBuilder().addAll(tag).build())));
        if (!any.isEmpty()) {
            keys.add(new MirrorKey(space.toBuilder().addAllAny(any).build()));
        }
        var whole = new MirrorKey(space.toBuilder()
                .addAllAll(all)
                .addAllAny(any)
                .addAllNone(new TreeSet<>(filter.getNoneList()))
                .addAllWhere(filter.getWhereList().stream()
                        .sorted(Comparator.comparing(Range::getField))
                        .toList())
                .build());
        if (!keys.contains(whole)) {
            keys.add(whole);
        }
        return List.copyOf(keys);
    }

    /** The area whose result, with moves, is all that {@link MirrorIndex#apply} needs. */
    public Query sourceQuery(District district) {
        return Query.newBuilder()
                .setCircle(district.circle())
                .setFilter(Encodings.parse(Filter.parser(), filter))
                .addAllInclude(List.of(Include.FIELDS, Include.SPEED, Include.HEADING))
                .build();
    }

    public int space() {
        return space;
    }

    /** About how much heap it takes. */
    public int bytes() {
        return 64 + filter.size();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof MirrorKey key && filter.equals(key.filter);
    }

    @Override
    public int hashCode() {
        return filter.hashCode();
    }
}
