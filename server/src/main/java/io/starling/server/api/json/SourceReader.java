package io.starling.server.api.json;

import io.starling.api.v1.Watermark;
import io.starling.model.SourceRules;
import java.io.IOException;

/** Reads the JSON forms of a watermark, and of the request to retire a source. */
public final class SourceReader {
    private static final FieldNames WATERMARK =
            new FieldNames("source", "snapshot", "afterMs", "parts", "reads", "noMoreParts", "end");
    private static final FieldNames RETIREMENT = new FieldNames("source");

    private SourceReader() {}

    public static Watermark watermark(byte[] json) {
        return parse(json, WATERMARK);
    }

    public static String retiredName(byte[] json) {
        return parse(json, RETIREMENT).getSource();
    }

    private static Watermark parse(byte[] json, FieldNames fields) {
        return JsonInput.parse(json, 0, json.length, in -> {
            Watermark.Builder watermark = Watermark.newBuilder();
            long seen = in.object(fields, name -> {
                switch (name) {
                    case "source" -> watermark.setSource(in.text());
                    case "snapshot" -> watermark.setSnapshot(in.whole(0, Long.MAX_VALUE));
                    case "afterMs" -> watermark.setAfterMs((int) in.whole(Integer.MIN_VALUE, Integer.MAX_VALUE));
                    case "parts" -> watermark.setParts((int) in.whole(1, SourceRules.PARTS));
                    case "reads" -> readParts(in, watermark);
                    case "noMoreParts" -> watermark.setNoMoreParts(in.flag());
                    default -> watermark.setEnd(in.flag());
                }
            });
            in.require(fields, seen, fields.bit("source") | (watermark.getParts() > 0 ? fields.bit("reads") : 0));
            return watermark.build();
        });
    }

    private static void readParts(JsonInput in, Watermark.Builder watermark) throws IOException {
        in.startArray();
        while (in.nextElement()) {
            if (watermark.getReadsCount() == SourceRules.PARTS) {
                throw in.bad("is over the limit of " + SourceRules.PARTS + " entries");
            }
            watermark.addReads((int) in.whole(0, SourceRules.PARTS - 1));
        }
    }
}
