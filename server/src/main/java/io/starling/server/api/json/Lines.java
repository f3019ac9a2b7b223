package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.ObjectArrays;
import io.netty.util.concurrent.FastThreadLocal;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.Write;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.QueryRules;
import io.starling.model.Utf8;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the operations of {@code /v1/write}, {@code /v1/watch} and trace files. */
public final class Lines {
    private static final String[] UPDATE_NAMES = {
        "id", "epoch", "seq", "lon", "lat", "speed", "heading", "tags", "ttlSeconds", "fixTime", "fields"
    };
    private static final String[] OTHER_NAMES = {
        "op", "at", "add", "drop", "if", "key", "holder", "renew", "query", "version", "moves", "changes", "token"
    };
    private static final FieldNames ALL = new FieldNames(ObjectArrays.concat(
            ObjectArrays.concat(OTHER_NAMES, UPDATE_NAMES, String.class), QueryReader.NAMES, String.class));

    private static final long COMMON = ALL.setOf("op", "at");
    private static final long OP = ALL.bit("op");
    private static final long FIELDS = ALL.bit("fields");

    private enum Op {
        UPDATE(ALL.setOf(UPDATE_NAMES), ALL.setOf("id", "seq", "lon", "lat")),
        REMOVE(ALL.setOf("id", "epoch", "seq"), ALL.setOf("id", "seq")),
        MARK(ALL.setOf("id", "add", "drop", "if", "key", "holder", "renew", "ttlSeconds", "fields"), ALL.bit("id")),
        WATCH(ALL.setOf("query", "version", "moves", "changes") | ALL.setOf(QueryReader.NAMES), ALL.bit("query")),
        UNWATCH(ALL.bit("query"), ALL.bit("query")),
        PING(ALL.bit("token"), ALL.bit("token"));

        final long allowed;
        final long needed;

        Op(long allowed, long needed) {
            this.allowed = allowed;
            this.needed = needed;
        }
    }

    private static final FastThreadLocal<Lines> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected Lines initialValue() {
            return new Lines();
        }
    };

    /** Takes a body's lines. It must read no other lines meanwhile. */
    public interface Taker {
        /** An update, a removal or a mark, which is valid only during the call. */
        void take(WriteDraft write);

        /** Any other line. */
        void take(Line line);
    }

    private final WriteDraft write = new WriteDraft();
    private final JsonInput.FieldReader known = this::field;
    private final JsonInput.FieldReader unknown = this::unknownField;

    @SuppressWarnings("NullAway.Init") // Set for each line.
    private JsonInput in;

    private Watch.@Nullable Builder watch;
    private String opName = "";
    private @Nullable String unknownField;
    private long nulls;
    private boolean changes;
    private long token;
    private double atMs;

    private Lines() {}

    /** Reads one line that is not blank, with or without its line end. */
    public static Line parse(byte[] bytes, int offset, int length) {
        Lines lines = OF_THREAD.get();
        Line line = lines.readAlone(bytes, offset, length);
        return line == null ? new Line.Writing(lines.write.build(), lines.atMs) : line;
    }

    /** Reads the lines of a range, and skips those that are blank. */
    public static void readAll(byte[] bytes, int from, int to, Taker taker) {
        Lines lines = OF_THREAD.get();
        boolean valid = Utf8.isValid(bytes, from, to);
        for (int start = from; start < to; ) {
            start = valid ? lines.readWhileGood(bytes, start, to, taker) : start;
            int end = ByteBuilder.lineEnd(bytes, Math.min(start, to), to);
            if (start < to && !isBlank(bytes, start, end - start)) {
                lines.hand(lines.readAlone(bytes, start, end - start), taker);
            }
            start = end + 1;
        }
    }

    /**
     * Shares one parser among lines, since a new one costs as much as a line. Returns the start of the first that is not
     * just one good operation, which must then be read alone.
     */
    private int readWhileGood(byte[] bytes, int from, int to, Taker taker) {
        int start = from;
        try (JsonParser parser = Json.FACTORY.createParser(bytes, from, to - from)) {
            JsonInput shared = new JsonInput(parser);
            while (start < to && bytes[start] == '{') {
                int end = ByteBuilder.lineEnd(bytes, start, to);
                Line line;
                try {
                    parser.nextToken();
                    line = read(shared);
                } catch (BadInput bad) {
                    break;
                }
                int closed = from + (int) parser.currentLocation().getByteOffset();
                if (closed != end && (closed != end - 1 || bytes[closed] != '\r')) {
                    break;
                }
                hand(line, taker);
                start = end + 1;
            }
        } catch (IOException broken) {
            // Alone, it gets an error that counts bytes from its own start.
        }
        return start;
    }

    private @Nullable Line readAlone(byte[] bytes, int offset, int length) {
        try {
            return JsonInput.parse(bytes, offset, length, input -> Optional.ofNullable(read(input)))
                    .orElse(null);
        } catch (BadInput bad) {
            watch = null;
            return salvage(bytes, offset, length, bad.getMessage());
        }
    }

    private void hand(@Nullable Line line, Taker taker) {
        if (line == null) {
            taker.take(write);
        } else {
            taker.take(line);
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

    /** Returns null for a write, which is then in the draft. */
    private @Nullable Line read(JsonInput input) throws IOException {
        in = input;
        write.clear();
        watch = null;
        unknownField = null;
        nulls = 0;
        changes = false;
        atMs = Double.NaN;
        long seen = in.object(ALL, known, unknown);
        refuseNulls((seen & OP) == 0 ? nulls & Op.UPDATE.needed : 0);
        in.require(ALL, seen, OP);
        Op op = op();
        // A mark that lost its time to live would hold for ever.
        refuseNulls(op == Op.UPDATE || op == Op.REMOVE ? nulls & op.needed : nulls & op.allowed);
        long misplaced = seen & ~(op.allowed | COMMON | nulls);
        if (unknownField != null || misplaced != 0) {
            String name = unknownField != null ? unknownField : ALL.describe(Long.lowestOneBit(misplaced));
            throw BadInput.of(
                    "unknown field %s; the fields of %s are %s",
                    BadInput.quote(name), opName, ALL.describe(op.allowed));
        }
        in.require(ALL, seen, op.needed);
        if ((seen & FIELDS) != 0) {
            write.placeFields(op == Op.MARK);
        }
        if (op == Op.REMOVE || op == Op.MARK) {
            write.setWhole(Write.OP_FIELD_NUMBER, op == Op.MARK ? Write.Op.MARK_VALUE : Write.Op.REMOVE_VALUE);
        }
        return switch (op) {
            case UPDATE, REMOVE, MARK -> null;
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

    private Line watching(WatchOp.Builder op, long seen) {
        watch = null;
        return new Line.Watching(op.build(), changes, (seen & ALL.bit("version")) != 0, atMs);
    }

    private void unknownField(String name) throws IOException {
        unknownField = unknownField == null ? name : unknownField;
        in.skip();
    }

    private void field(String name) throws IOException {
        // Producers with a schema write each of its fields, and null for those that are not set.
        if (in.token() == JsonToken.VALUE_NULL && (ALL.bit(name) & Op.UPDATE.allowed) != 0) {
            nulls |= ALL.bit(name);
            return;
        }
        switch (name) {
            case "op" -> opName = in.text();
            case "at" -> atMs = in.number();
            case "id" -> write.readId(in);
            case "epoch" -> write.setWhole(Write.EPOCH_FIELD_NUMBER, in.whole(0, Long.MAX_VALUE));
            case "seq" -> write.setWhole(Write.SEQ_FIELD_NUMBER, in.whole(0, Long.MAX_VALUE));
            case "lon" -> write.setDouble(Write.LON_FIELD_NUMBER, in.number());
            case "lat" -> write.setDouble(Write.LAT_FIELD_NUMBER, in.number());
            case "speed" -> write.setDouble(Write.SPEED_FIELD_NUMBER, in.number());
            case "heading" -> write.setDouble(Write.HEADING_FIELD_NUMBER, in.number());
            case "ttlSeconds" -> write.setDouble(Write.TTL_SECONDS_FIELD_NUMBER, in.number());
            case "fixTime" -> write.setWhole(Write.FIX_TIME_FIELD_NUMBER, (long) Math.floor(in.number()));
            case "tags" -> write.readTags(in, Limits.TAGS);
            case "fields" -> write.readFields(in);
            case "add" -> write.mark().addAllAdd(in.texts(Limits.TAGS));
            case "drop" -> write.mark().addAllDrop(in.texts(Limits.TAGS));
            case "if" -> write.mark().setCondition(QueryReader.filter(in));
            case "key" -> write.mark().setKey(in.text());
            case "holder" -> write.mark().setHolder(holder());
            case "renew" -> write.mark().setRenew(in.flag());
            case "query" -> watch().setName(in.text());
            case "version" -> watch().setVersion(in.whole(0, Long.MAX_VALUE));
            case "moves" -> watch().setMoves(in.flag());
            case "changes" -> changes = in.flag();
            case "token" -> token = in.whole(0, Long.MAX_VALUE);
            default -> QueryReader.field(in, name, watch().getQueryBuilder());
        }
    }

    private static void refuseNulls(long fields) {
        if (fields != 0) {
            String name = ALL.describe(Long.lowestOneBit(fields));
            throw BadInput.of(
                    "%s must be %s, but is null",
                    name, name.equals("id") ? "a string" : name.equals("fields") ? "an object" : "a number");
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
                } else if (value == JsonToken.VALUE_STRING && (name.equals("query") || name.equals("fence"))) {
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
