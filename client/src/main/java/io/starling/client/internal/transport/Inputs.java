package io.starling.client.internal.transport;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bad input that a gateway cannot answer for. Protobuf turns a lone surrogate into a question mark, and a
 * message with too many entries ends the stream that other queries share.
 */
public final class Inputs {
    public static final String LONE_SURROGATE =
            "An id, name, tag, mark, field or key has a lone surrogate, which is no Unicode text";

    /** More than any valid query has, and with the rest of its message under the gateway's 500,000. */
    private static final int MOST_ENTRIES = 350_000;

    private Inputs() {}

    /** Returns why the query cannot be sent, or null. */
    public static @Nullable String faultOf(Query query) {
        Filter filter = query.getFilter();
        long entries = (long) query.getExcludeCount()
                + query.getIds().getValuesCount()
                + filter.getAllCount()
                + filter.getAnyCount()
                + filter.getNoneCount()
                + 2L * filter.getWhereCount();
        for (Polygon polygon :
                (query.hasNearest() ? query.getNearest().getWithin() : query.getWithin()).getPolygonsList()) {
            entries += 1 + 2L * polygon.getRingsCount();
        }
        if (entries > MOST_ENTRIES) {
            return "The query has far more ids, tags or rings than its limits allow: " + entries + " entries";
        }
        return isText(query.getExcludeList()) && isText(query.getIds().getValuesList()) && isText(filter)
                ? null
                : LONE_SURROGATE;
    }

    public static boolean isText(Write write) {
        return isText(write.getId())
                && isText(write.getTags().getValuesList())
                && (!write.hasMark() || isText(write.getMark()));
    }

    public static boolean isText(List<String> strings) {
        for (int index = 0; index < strings.size(); index++) {
            if (!isText(strings.get(index))) {
                return false;
            }
        }
        return true;
    }

    public static boolean isText(String string) {
        for (int at = 0; at < string.length(); at++) {
            if (Character.isSurrogate(string.charAt(at))) {
                return string.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE);
            }
        }
        return true;
    }

    private static boolean isText(Mark mark) {
        return isText(mark.getAddList())
                && isText(mark.getDropList())
                && isText(List.copyOf(mark.getSetFieldsMap().keySet()))
                && isText(mark.getDropFieldsList())
                && isText(mark.getKey())
                && isText(mark.getHolder())
                && isText(mark.getCondition());
    }

    private static boolean isText(Filter filter) {
        return isText(filter.getAllList())
                && isText(filter.getAnyList())
                && isText(filter.getNoneList())
                && (filter.getWhereCount() == 0
                        || filter.getWhereList().stream().allMatch(range -> isText(range.getField())));
    }
}
