package io.starling.model;

import io.starling.api.v1.Center;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.model.geo.Degrees;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@code of} means: a query whose centre is an object. No region sees such a query, but only one {@link #at} a place. */
public final class Centres {
    public static final Center ABSENT = Center.newBuilder().setAbsent(true).build();

    private Centres() {}

    public static boolean isIn(Query query) {
        return query.getNearest().hasOf() || query.getCircle().hasOf();
    }

    /** Empty if it has none. */
    public static String idOf(Query query) {
        return query.hasNearest()
                ? query.getNearest().getOf()
                : query.getCircle().getOf();
    }

    /** Takes null for an object that is absent. */
    public static Center of(@Nullable Member object) {
        return object == null
                ? ABSENT
                : Center.newBuilder()
                        .setEpoch(object.getEpoch())
                        .setSeq(object.getSeq())
                        .setLonE7(object.getLonE7())
                        .setLatE7(object.getLatE7())
                        .build();
    }

    /** The same question for a fixed place. Its last excluded id is the centre's. */
    public static Query.Builder at(Query query, Center centre) {
        Query.Builder fixed = query.toBuilder().addExclude(idOf(query));
        double lon = Degrees.fromE7(centre.getLonE7());
        double lat = Degrees.fromE7(centre.getLatE7());
        if (query.hasNearest()) {
            fixed.getNearestBuilder().clearOf().setLon(lon).setLat(lat);
        } else {
            fixed.getCircleBuilder().clearOf().setLon(lon).setLat(lat);
        }
        return fixed;
    }

    /** Undoes {@link #at}. */
    public static void restore(Query.Builder fixed) {
        List<String> excluded = List.copyOf(fixed.getExcludeList());
        String id = excluded.get(excluded.size() - 1);
        fixed.clearExclude().addAllExclude(excluded.subList(0, excluded.size() - 1));
        if (fixed.hasNearest()) {
            fixed.getNearestBuilder().clearLon().clearLat().setOf(id);
        } else {
            fixed.getCircleBuilder().clearLon().clearLat().setOf(id);
        }
    }

    static void check(String shape, String id, boolean hasPlace) {
        QueryRules.checkText(shape + ".of", id, Limits.ID_BYTES);
        if (hasPlace) {
            throw BadInput.of("%s has either of, or lon and lat", shape);
        }
    }

    static void checkPairs(Query query) {
        if (query.getNearest().hasRoad()) {
            throw new BadInput("of cannot be combined with road; give lon and lat");
        } else if (query.getAheadSeconds() != 0) {
            throw new BadInput("of cannot be combined with aheadSeconds; give lon and lat");
        }
    }
}
