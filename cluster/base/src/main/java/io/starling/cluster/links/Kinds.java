package io.starling.cluster.links;

import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LedgerMessage;

/** Names what a message is, for counting the bytes on a link. */
public final class Kinds {
    private Kinds() {}

    public static String of(Envelope message) {
        return switch (message.getBodyCase()) {
            case LEDGER -> of(message.getLedger());
            case FEED -> message.getFeed().hasContents() ? "contents" : "feeds";
            case REGION -> message.getRegion().hasOrders() ? "orders" : "results";
            case MAP_PULL -> "maps";
            case BUNDLE -> "relayed";
            case CUTS, CONSENSUS -> "cuts";
            case SIEVE, WORDS, LATE -> "tickets";
            default -> "other";
        };
    }

    private static String of(LedgerMessage message) {
        return switch (message.getOfCase()) {
            case BATCHES -> "batches";
            case OUTCOMES -> "outcomes";
            case IMAGE_CHUNK -> "images";
            case LOOKUP_RESULT, EXPORT_RESULT, FOLLOW_REPORT -> "reads";
            default -> "other";
        };
    }
}
