package io.starling.server.api.json;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.Query;
import io.starling.model.BadInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads the JSON forms of changes to fences and forwarders. The model's rules judge their values. */
public final class FenceReader {
    private static final FieldNames OP = new FieldNames(
            "op",
            "fence",
            "version",
            "channel",
            "circle",
            "within",
            "filter",
            "leaveAfterSeconds",
            "dwellSeconds",
            "cross");
    private static final FieldNames FORWARDER = new FieldNames("name", "channel", "version", "cursor", "retired");

    private FenceReader() {}

    /** Reads the lines of a range, and skips those that are blank. */
    public static void readAll(byte[] bytes, int from, int to, Lines.Taker taker) {
        for (int start = from; start < to; ) {
            int length = ByteBuilder.lineEnd(bytes, start, to) - start;
            if (!Lines.isBlank(bytes, start, length)) {
                taker.take(line(bytes, start, length));
            }
            start += length + 1;
        }
    }

    private static Line line(byte[] bytes, int offset, int length) {
        try {
            return new Line.Fencing(parse(bytes, offset, length));
        } catch (BadInput bad) {
            return Lines.salvage(bytes, offset, length, bad.getMessage());
        }
    }

    public static FenceOp parse(byte[] bytes, int offset, int length) {
        return JsonInput.parse(bytes, offset, length, FenceReader::op);
    }

    private static FenceOp op(JsonInput in) throws IOException {
        var fence = Fence.newBuilder();
        var query = Query.newBuilder();
        var op = new StringBuilder();
        long seen = in.object(OP, name -> {
            switch (name) {
                case "op" -> op.append(in.text());
                case "fence" -> fence.setName(in.text());
                case "version" -> fence.setVersion(in.whole(0, Long.MAX_VALUE));
                case "channel" -> fence.setChannel(in.text());
                case "filter" -> fence.setFilter(QueryReader.filter(in));
                case "leaveAfterSeconds" -> fence.setLeaveAfterSeconds(in.number());
                case "dwellSeconds" -> fence.setDwellSeconds(in.number());
                case "cross" -> fence.setCross(in.flag());
                case "within" -> fence.setWithin(GeoJsonReader.read(in));
                default -> {
                    QueryReader.field(in, name, query);
                    fence.setCircle(query.getCircle());
                }
            }
        });
        in.require(OP, seen, OP.setOf("op", "fence"));
        if (Long.bitCount(seen & OP.setOf("circle", "within")) > 1) {
            throw new BadInput("a fence has one of circle and within, not both");
        }
        return switch (op.toString()) {
            case "put" -> FenceOp.newBuilder().setPut(fence).build();
            case "delete" -> {
                long misplaced = seen & ~OP.setOf("op", "fence", "version");
                if (misplaced != 0) {
                    throw BadInput.of("a delete has only fence and version, not %s", OP.describe(misplaced));
                }
                in.require(OP, seen, OP.bit("version"));
                var delete = FenceDelete.newBuilder().setName(fence.getName()).setVersion(fence.getVersion());
                yield FenceOp.newBuilder().setDelete(delete).build();
            }
            default -> throw BadInput.of("op must be put or delete here, but is %s", BadInput.quote(op.toString()));
        };
    }

    /** The place of a GeoJSON geometry, if that is a Point. */
    public static Optional<Circle> point(byte[] geometry) {
        var type = new StringBuilder();
        JsonInput.parse(
                geometry,
                0,
                geometry.length,
                in -> in.object(new FieldNames("type"), name -> type.append(in.text()), name -> in.skip()));
        if (!"Point".contentEquals(type)) {
            return Optional.empty();
        }
        List<Double> place = new ArrayList<>();
        JsonInput.parse(
                geometry,
                0,
                geometry.length,
                in -> in.object(
                        new FieldNames("coordinates"),
                        name -> {
                            for (in.startArray(); in.nextElement(); ) {
                                place.add(in.number());
                            }
                        },
                        in::skipUnlessOtherDatum));
        if (place.size() < 2) {
            throw new BadInput("a Point's coordinates must be [lon,lat]");
        }
        return Optional.of(
                Circle.newBuilder().setLon(place.get(0)).setLat(place.get(1)).build());
    }

    public static Forwarder forwarder(byte[] json) {
        var forwarder = Forwarder.newBuilder();
        JsonInput.parse(
                json,
                0,
                json.length,
                in -> in.object(FORWARDER, name -> {
                    switch (name) {
                        case "name" -> forwarder.setName(in.text());
                        case "channel" -> forwarder.setChannel(in.text());
                        case "version" -> forwarder.setVersion(in.whole(0, Long.MAX_VALUE));
                        case "cursor" -> forwarder.setCursor(in.text());
                        default -> forwarder.setRetired(in.flag());
                    }
                }));
        return forwarder.build();
    }
}
