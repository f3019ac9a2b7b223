package io.starling.model;

import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watermark;

/** The rules for what sources say. Each check throws {@link BadInput}. */
public final class SourceRules {
    public static final int SOURCES = 256;

    /** Of all sources together. */
    public static final int PARTS = 20_000;

    public static final int BOOKMARK_BYTES = 64;
    public static final int REQUEST_BYTES = 256 << 10;

    private SourceRules() {}

    public static void check(VouchRequest request) {
        QueryRules.checkKnown("the request", request);
        if (request.getSerializedSize() > REQUEST_BYTES || request.getWatermarksCount() > 2 * SOURCES) {
            throw BadInput.of(
                    "the request is over the limit of %d watermarks or %d bytes; split it", 2 * SOURCES, REQUEST_BYTES);
        }
        for (Watermark watermark : request.getWatermarksList()) {
            check(watermark);
            if (watermark.getRecall() && request.getWatermarksCount() > 1) {
                throw new BadInput("a watermark with recall needs a request of its own");
            }
        }
    }

    public static void checkName(String source) {
        QueryRules.checkText("source", source, Limits.NAME_BYTES);
        if (source.chars().anyMatch(Character::isISOControl)) {
            throw BadInput.of("source must have no control characters, but is %s", BadInput.quote(source));
        }
    }

    private static void check(Watermark watermark) {
        QueryRules.checkKnown("a watermark", watermark);
        checkName(watermark.getSource());
        QueryRules.checkCall(watermark.getSeen(), watermark.getRequestId());
        if (Integer.compareUnsigned(watermark.getParts(), PARTS) > 0) {
            throw BadInput.of(
                    "parts must be at most %d, but is %d", PARTS, Integer.toUnsignedLong(watermark.getParts()));
        }
        watermark.getReadsList().forEach(part -> checkPart("reads", part, watermark));
        watermark.getBookmarksMap().forEach((part, bookmark) -> {
            checkPart("bookmarks", part, watermark);
            QueryRules.checkText("each bookmark", bookmark, BOOKMARK_BYTES);
        });
        if (watermark.getSnapshot() < 0 || (watermark.getSnapshot() == 0 && watermark.getEnd())) {
            throw new BadInput("snapshot must be that of a recent reply; send only the source's name to get one");
        }
    }

    private static void checkPart(String field, int part, Watermark watermark) {
        int parts = Math.max(1, watermark.getParts());
        if (Integer.compareUnsigned(part, parts) >= 0) {
            throw BadInput.of(
                    "%s names the part %d, but parts is %d, and they count from 0",
                    field, Integer.toUnsignedLong(part), parts);
        }
    }
}
