package io.starling.model;

/** The rules for listing and ending standing queries. Each check throws {@link BadInput}. */
public final class WatchLists {
    private static final int USUAL_LIMIT = 20;
    private static final int MOST_ID_BYTES = 64;

    private WatchLists() {}

    /** Takes 0 for none. */
    public static int limit(long given) {
        if (given < 0 || given > Limits.LISTED_WATCHES) {
            throw BadInput.of("limit must be from 1 to %d, but is %d", Limits.LISTED_WATCHES, given);
        }
        return given == 0 ? USUAL_LIMIT : (int) given;
    }

    public static void checkId(String id) {
        QueryRules.checkText("a watch's id", id, MOST_ID_BYTES);
    }

    public static String unknown(String id) {
        return "there is no watch " + BadInput.quote(id) + "; `starling watches` lists the ids";
    }
}
