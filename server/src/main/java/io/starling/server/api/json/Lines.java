package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.ObjectArrays;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.Write;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.QueryRules;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads the operations of {@code /v1/write}, {@code /v1/watch} and trace files. */
public final class Lines {
    private static final String[] UPDATE_NAMES = {
        "id", "epoch", "seq", "lon", "lat", "speed", "heading", "tags", "ttlSeconds", "fixTime"
    };
    private static final String[] OTHER_NAMES = {
        "op", "at", "add", "drop", "if", "key", "holder", "renew", "query", "version", "moves", "changes", "token"
    };
    private static final FieldNames ALL = new FieldNames(ObjectArrays.concat(
            ObjectArrays.concat(OTHER_NAMES, UPDATE_NAMES, String.class), QueryReader.NAMES, String.class));

    private static final int COMMON = ALL.setOf("op", "at");
    private static final int OP = ALL.bit("op");

    private enum Op {
        UPDATE(ALL.setOf(UPDATE_NAMES), ALL.setOf("id", "seq", "lon", "lat")),
        REMOVE(ALL.setOf("id", "epoch", "seq"), ALL.setOf("id", "seq")),
        MARK(ALL.setOf("id", "add", "drop", "if", "key", "holder", "renew", "ttlSeconds"), ALL.bit("id")),
        WATCH(ALL.setOf("query", "version", "moves", "changes") | ALL.setOf(QueryReader.NAMES), ALL.bit("query")),
        UNWATCH(ALL.bit("query"), ALL.bit("query")),
        PING(ALL.bit("token"), ALL.bit("token"));

        final int allowed;
        final int needed;

        Op(int allowed, int needed) {
            this.allowed = allowed;
            this.needed = needed;
        }
    }

    private final JsonInput in;
    private final Write.Builder write = Write.newBuilder();
    private Watch.@Nullable Builder watch;
    private String opName = "";
    private @Nullable String unknownField;
    private boolean changes;
    private long token;
    private double atMs = Double.NaN;

    private Lines(JsonInput in) {
        this.in = in;
    }

    /** Reads one line that is not blank, with or without its line end. */
    public static Line parse(byte[] bytes, int offset, int length) {
        try {
            return JsonInput.parse(bytes, offset, length, in -> new Lines(in).read());
        } catch (BadInput bad) {
            return salvage(bytes, offset, length, bad.getMessage());
        }
    }

    /** Whether the line holds nothing but white space and a byte order mark. */
    public static boolean isBlank(byte[] bytes, int offset, int length) {
        for (int i = JsonInput.byteOrderMarkLength(bytes, offset, length); i < length; i++) {
            byte next = bytes[offset + i];
            if (next != ' ' && next != '\t' && next != '\r' && next != '\n') {
                return false;
            }
        }
        return true;
    }

    private Line read() throws IOException {
        int seen = in.object(ALL, this::field, name -> {
            unknownField = unknownField == null ? name : unknownField;
            in.skip();
        });
        in.require(ALL, seen, OP);
        Op op = op();
        int misplaced = seen & ~(op.allowed | COMMON);
        if (unknownField != null || misplaced != 0) {
            String name = unknownField != null ? unknownField : ALL.describe(Integer.lowestOneBit(misplaced));
            throw BadInput.of(
                    "unknown field %s; the fields of %s are %s",
                    BadInput.quote(name), opName, ALL.describe(op.allowed));
        }
        in.require(ALL, seen, op.needed);
        return switch (op) {
            case UPDATE -> new Line.Writing(write.build(), atMs);
            case REMOVE -> new Line.Writing(write.setOp(Write.Op.REMOVE).build(), atMs);
            case MARK -> new Line.Writing(write.setOp(Write.Op.MARK).build(), atMs);
            case WATCH -> watching(WatchOp.newBuilder().setWatch(watch()), seen);
            case UNWATCH -> watching(WatchOp.newBuilder().setUnwatch(watch().getName()), seen);
            case PING -> watching(WatchOp.newBuilder().setPing(token), seen);
        };
    }

    private Op op() {
        return switch (opName) {
            case "update" -> Op.UPDATE;
            case "remove" -> Op.REMOVE;
            case "mark" -> Op.MARK;
            case "watch" -> Op.WATCH;
            case "unwatch" -> Op.UNWATCH;
            case "ping" -> Op.PING;
            default ->
                throw BadInput.of(
                        "op must be update, remove, mark, watch, unwatch or ping, but is %s", BadInput.quote(opName));
        };
    }

    private Line watching(WatchOp.Builder op, int seen) {
        return new Line.Watching(op.build(), changes, (seen & ALL.bit("version")) != 0, atMs);
    }

    private void field(String name) throws IOException {
        switch (name) {
            case "op" -> opName = in.text();
            case "at" -> atMs = in.number();
            case "id" -> write.setId(in.text());
            case "epoch" -> write.setEpoch(in.whole(0, Long.MAX_VALUE));
            case "seq" -> write.setSeq(in.whole(0, Long.MAX_VALUE));
            case "lon" -> write.setLon(in.number());
            case "lat" -> write.setLat(in.number());
            case "speed" -> in.numberOrNull().ifPresent(write::setSpeed);
            case "heading" -> in.numberOrNull().ifPresent(write::setHeading);
            case "ttlSeconds" -> write.setTtlSeconds(in.number());
            case "fixTime" -> write.setFixTime((long) Math.floor(in.number()));
            case "tags" -> write.setTags(Tags.newBuilder().addAllValues(in.texts(Limits.TAGS)));
            case "add" -> write.getMarkBuilder().addAllAdd(in.texts(Limits.TAGS));
            case "drop" -> write.getMarkBuilder().addAllDrop(in.texts(Limits.TAGS));
            case "if" -> write.getMarkBuilder().setCondition(QueryReader.filter(in));
            case "key" -> write.getMarkBuilder().setKey(in.text());
            case "holder" -> write.getMarkBuilder().setHolder(holder());
            case "renew" -> write.getMarkBuilder().setRenew(in.flag());
            case "query" -> watch().setName(in.text());
            case "version" -> watch().setVersion(in.whole(0, Long.MAX_VALUE));
            case "moves" -> watch().setMoves(in.flag());
            case "changes" -> changes = in.flag();
            case "token" -> token = in.whole(0, Long.MAX_VALUE);
            default -> QueryReader.field(in, name, watch().getQueryBuilder());
        }
    }

    /** In the message an empty one would mean nobody, who may drop every mark. */
    private String holder() throws IOException {
        String holder = in.text();
        QueryRules.checkText("holder", holder, Limits.KEY_BYTES);
        return holder;
    }

    private Watch.Builder watch() {
        if (watch == null) {
            watch = Watch.newBuilder();
        }
        return watch;
    }

    /** Looks leniently through a bad line, or the start of one, for what the caller needs to match the error to its line. */
    public static Line.Bad salvage(byte[] bytes, int offset, int length, String error) {
        String id = null;
        String query = null;
        Long version = null;
        int mark = JsonInput.byteOrderMarkLength(bytes, offset, length);
        try (JsonParser parser = Json.FACTORY.createParser(bytes, offset + mark, length - mark)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                JsonToken value = parser.nextToken();
                if (value == JsonToken.VALUE_STRING && name.equals("id")) {
                    id = wellFormed(parser.getText());
                } else if (value == JsonToken.VALUE_STRING && name.equals("query")) {
                    query = wellFormed(parser.getText());
                } else if (value == JsonToken.VALUE_NUMBER_INT && name.equals("version")) {
                    version = parser.getLongValue();
                }
                parser.skipChildren();
            }
        } catch (IOException stillBroken) {
            // What came before the break is all that there is to find.
        }
        return new Line.Bad(id, query, version, error);
    }

    /** Many JSON readers fail on a lone surrogate, so one is never sent back. */
    private static String wellFormed(String text) {
        return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
    }
}
