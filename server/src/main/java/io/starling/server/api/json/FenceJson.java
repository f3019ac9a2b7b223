package io.starling.server.api.json;

import static io.starling.server.api.json.ByteBuilder.ascii;

import io.starling.api.Fields;
import io.starling.api.v1.Area;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceMember;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Range;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Writes fences, their members and their events as JSON. One thread may use it at a time. */
public final class FenceJson {
    private static final byte[] CURSOR = ascii("{\"cursor\":\"");
    private static final byte[] SNAPSHOT = key("snapshot");
    private static final byte[] FENCE = key("fence");
    private static final byte[] ID = key("id");
    private static final byte[] EPOCH = key("epoch");
    private static final byte[] SEQ = key("seq");
    private static final byte[] LON = key("lon");
    private static final byte[] LAT = key("lat");
    private static final byte[] TIME = key("time");
    private static final byte[] ENTERED = key("entered");
    private static final byte[][] KINDS = fields("event", FenceEvent.Kind.values());
    private static final byte[][] REASONS = fields("reason", FenceEvent.Reason.values());

    private final Fields field = new Fields();

    /** By field number: the value, or where a text starts and ends. */
    private final long[] values = new long[FenceEvent.CURSOR_FIELD_NUMBER];

    private final int[] ends = new int[values.length];

    /** Writes the line of an encoded {@link FenceEvent}. */
    public void event(byte[] bytes, int from, int to, byte[] cursor, ByteBuilder out) {
        Arrays.fill(values, 0);
        boolean entered = false;
        for (field.open(bytes, from, to); field.next(); ) {
            int number = field.number();
            entered |= number == FenceEvent.ENTERED_FIELD_NUMBER;
            if (number == FenceEvent.FENCE_FIELD_NUMBER || number == FenceEvent.ID_FIELD_NUMBER) {
                values[number] = field.start();
                ends[number] = field.end();
            } else if (number < values.length) {
                values[number] = field.value();
            }
        }
        out.add(CURSOR).add(cursor).add('"').add(SNAPSHOT).whole(values[FenceEvent.SNAPSHOT_FIELD_NUMBER]);
        text(bytes, FenceEvent.FENCE_FIELD_NUMBER, out.add(FENCE));
        text(bytes, FenceEvent.ID_FIELD_NUMBER, out.add(ID));
        out.add(KINDS[(int) values[FenceEvent.KIND_FIELD_NUMBER]]);
        out.add(REASONS[(int) values[FenceEvent.REASON_FIELD_NUMBER]]);
        if (values[FenceEvent.EPOCH_FIELD_NUMBER] != 0) {
            out.add(EPOCH).whole(values[FenceEvent.EPOCH_FIELD_NUMBER]);
        }
        out.add(SEQ).whole(values[FenceEvent.SEQ_FIELD_NUMBER]);
        int lonE7 = (int) values[FenceEvent.LON_E7_FIELD_NUMBER];
        int latE7 = (int) values[FenceEvent.LAT_E7_FIELD_NUMBER];
        out.add(LON).decimal(lonE7);
        out.add(LAT).decimal(latE7);
        out.add(TIME).whole(values[FenceEvent.TIME_FIELD_NUMBER]);
        if (entered) {
            out.add(ENTERED).whole(values[FenceEvent.ENTERED_FIELD_NUMBER]);
        }
        out.add('}').add('\n');
    }

    private void text(byte[] bytes, int number, ByteBuilder out) {
        out.quoted(bytes, (int) values[number], ends[number]);
    }

    public static void progress(String cursor, long snapshot, boolean stale, ByteBuilder out) {
        out.add(CURSOR).add(ascii(cursor + "\",\"progress\":" + snapshot + ",\"stale\":" + stale + "}\n"));
    }

    public static void result(@Nullable String fence, FenceResult result, ByteBuilder out) {
        out.add(ascii("{\"fence\":"));
        (fence == null ? out.add(ascii("null")) : out.quoted(fence))
                .add(key("outcome"))
                .quoted(word(result.getOutcome()));
        if (result.getSnapshot() != 0) {
            out.add(SNAPSHOT).whole(result.getSnapshot());
        }
        if (result.getOutcome() == Outcome.SUPERSEDED) {
            out.add(key("version")).whole(result.getVersion());
        }
        if (result.getRetryAfterMs() != 0) {
            out.add(key("retryAfterMs")).whole(result.getRetryAfterMs());
        }
        if (!result.getError().isEmpty()) {
            out.add(key("error")).quoted(result.getError());
        }
        out.add('}').add('\n');
    }

    public static void member(FenceMember member, long snapshot, ByteBuilder out) {
        byte[] bytes = member.getMember().toByteArray();
        MemberJson.write(new MemberFields().read(bytes, 0, bytes.length), false, snapshot, out);
        out.cut(out.size() - 1);
        out.add(ENTERED).whole(member.getEntered()).add('}');
    }

    public static void operation(FenceOp op, ByteBuilder out) {
        if (op.hasPut()) {
            fence(op.getPut(), out);
        } else {
            out.add(ascii("{\"op\":\"delete\""))
                    .add(FENCE)
                    .quoted(op.getDelete().getName());
            out.add(key("version")).whole(op.getDelete().getVersion()).add(ascii("}\n"));
        }
    }

    /** Writes the line that would put it. */
    public static void fence(Fence fence, ByteBuilder out) {
        out.add(ascii("{\"op\":\"put\"")).add(FENCE).quoted(fence.getName());
        out.add(key("version")).whole(fence.getVersion()).add(key("channel")).quoted(fence.getChannel());
        if (fence.hasCircle()) {
            out.add(ascii(",\"circle\":{\"lon\":")).add(number(fence.getCircle().getLon()));
            out.add(LAT).add(number(fence.getCircle().getLat()));
            out.add(key("meters")).add(number(fence.getCircle().getMeters())).add('}');
        } else {
            area(fence.getWithin(), out.add(key("within")));
        }
        if (fence.getFilter().getSerializedSize() > 0) {
            filter(fence.getFilter(), out);
        }
        if (fence.getLeaveAfterSeconds() != 0) {
            out.add(key("leaveAfterSeconds")).add(number(fence.getLeaveAfterSeconds()));
        }
        if (fence.hasDwellSeconds()) {
            out.add(key("dwellSeconds")).add(number(fence.getDwellSeconds()));
        }
        out.add(ascii(fence.getCross() ? ",\"cross\":true}\n" : "}\n"));
    }

    /** Writes the field of one that is not empty. */
    static void filter(Filter filter, ByteBuilder out) {
        int open = out.add(key("filter")).size();
        texts("all", filter.getAllList(), out);
        texts("any", filter.getAnyList(), out);
        texts("none", filter.getNoneList(), out);
        ranges(filter.getWhereList(), out);
        if (filter.hasMaxAgeSeconds()) {
            out.add(key("maxAgeSeconds")).add(number(filter.getMaxAgeSeconds()));
        }
        out.add('}').array()[open] = '{';
    }

    static void area(Area area, ByteBuilder out) {
        Consumer<Polygon> polygon = each -> array(each.getRingsCount(), out, r -> {
            List<Double> ring = each.getRings(r).getLonLatList();
            array(ring.size() / 2, out, corner -> array(2, out, i -> out.add(number(ring.get(2 * corner + i)))));
        });
        if (area.getPolygonsCount() == 1) {
            out.add(ascii("{\"type\":\"Polygon\",\"coordinates\":"));
            polygon.accept(area.getPolygons(0));
        } else {
            out.add(ascii("{\"type\":\"MultiPolygon\",\"coordinates\":"));
            array(area.getPolygonsCount(), out, p -> polygon.accept(area.getPolygons(p)));
        }
        out.add('}');
    }

    private static void ranges(List<Range> ranges, ByteBuilder out) {
        for (int i = 0; i < ranges.size(); i++) {
            Range range = ranges.get(i);
            (i == 0 ? out.add(key("where")).add('{') : out.add(','))
                    .quoted(range.getField())
                    .add(':')
                    .add('{');
            if (range.hasMin()) {
                out.add(ascii("\"min\":")).number(range.getMin());
            }
            if (range.hasMax()) {
                out.add(ascii(range.hasMin() ? ",\"max\":" : "\"max\":")).number(range.getMax());
            }
            out.add(ascii(i + 1 < ranges.size() ? "}" : "}}"));
        }
    }

    static void texts(String name, List<String> texts, ByteBuilder out) {
        if (!texts.isEmpty()) {
            array(texts.size(), out.add(key(name)), i -> out.quoted(texts.get(i)));
        }
    }

    static void array(int count, ByteBuilder out, IntConsumer element) {
        out.add('[');
        for (int i = 0; i < count; i++) {
            if (i > 0) {
                out.add(',');
            }
            element.accept(i);
        }
        out.add(']');
    }

    static byte[] number(double value) {
        return ascii(BigDecimal.valueOf(value).stripTrailingZeros().toPlainString());
    }

    static byte[] key(String name) {
        return ascii(",\"" + name + "\":");
    }

    private static byte[][] fields(String name, Enum<?>[] choices) {
        return Arrays.stream(choices)
                .map(each -> ascii(",\"" + name + "\":\"" + word(each) + '"'))
                .toArray(byte[][]::new);
    }

    static String word(Enum<?> choice) {
        return choice.name().toLowerCase(Locale.ROOT);
    }
}
