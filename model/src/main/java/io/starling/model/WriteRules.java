package io.starling.model;

import io.starling.api.v1.Mark;
import io.starling.api.v1.MarkKey;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVersion;
import io.starling.api.v1.StoredVisit;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import java.time.Duration;
import java.util.List;

/** What makes a write valid, whichever interface it came through. Each check throws {@link BadInput}. */
public final class WriteRules {
    private static final int HALF_TURN_E7 = 1_800_000_000;

    private static final long TEN_YEARS_MILLIS = Duration.ofDays(3653).toMillis();

    /** A fix time before this is from a device that has no time. */
    public static final long EARLY_1970_MILLIS = 10_000_000_000L;
    /** GPS receivers count weeks in ten bits. */
    private static final long GPS_ERA_MILLIS = Duration.ofDays(7 * 1024).toMillis();

    private WriteRules() {}

    public static void check(Write write) {
        check(WriteFields.of(write));
    }

    public static void check(WriteFields write) {
        if (write.getOpValue() == Write.Op.FORGET_VALUE) {
            checkForget(write);
            return;
        }
        if (write.hasForget()) {
            throw new BadInput("forget belongs to no op but forget");
        }
        if (write.idLength() == 0 || write.idLength() > Limits.ID_BYTES) {
            checkId(write.getId());
        }
        if (write.hasMark() && !write.getMark().getUnknownFields().isEmpty()) {
            throw WriteFields.unknownField();
        }
        switch (write.getOpValue()) {
            case Write.Op.UPDATE_VALUE -> checkUpdate(write);
            case Write.Op.REMOVE_VALUE -> {
                checkOrder(write);
                forbidReport(write, "remove");
                forbidOthers(write, "remove");
            }
            case Write.Op.MARK_VALUE -> {
                forbidOrder(write, "mark");
                forbidPlace(write, "mark");
                checkTtl(write);
                forbid(write.hasStored(), "stored", "mark");
                checkMark(write.getMark());
                checkHolder(write.getMark(), write.hasTtlSeconds());
                checkFieldsOfMark(write.getMark(), write.hasTtlSeconds());
            }
            case Write.Op.RESTORE_VALUE -> {
                forbidOrder(write, "restore");
                forbidReport(write, "restore");
                forbid(write.hasMark(), "mark", "restore");
                require(write.hasStored(), "stored");
                checkStored(write.getId(), write.getStored());
            }
            default -> throw BadInput.of("op %d is not known to this server", write.getOpValue());
        }
    }

    public static void checkFixTime(long millis, boolean live, long nowMillis) {
        if (live) {
            checkLiveFixTime(millis, nowMillis);
        } else {
            checkPastFixTime(millis, nowMillis);
        }
    }

    /** For a live report. One from long ago would hide its object without a word, and one from far ahead pass for fresh. */
    static void checkLiveFixTime(long millis, long nowMillis) {
        if (!isNear(millis, nowMillis)) {
            throw BadInput.of(
                    "fixTime must be in milliseconds since 1970 and within ten years of the cluster's time, %d, but is %d; %s",
                    nowMillis, millis, likelyCause(millis, nowMillis));
        }
    }

    /** For any other report. It may be old, but early 1970 is what a device without a time sends. */
    private static void checkPastFixTime(long millis, long nowMillis) {
        if (millis < EARLY_1970_MILLIS || millis - nowMillis > TEN_YEARS_MILLIS) {
            throw BadInput.of(
                    "fixTime must be in milliseconds since 1970, from %d to ten years past the cluster's time, %d, but is %d; %s",
                    EARLY_1970_MILLIS,
                    nowMillis,
                    millis,
                    millis < EARLY_1970_MILLIS ? "leave it out if unknown" : "is that in a smaller unit?");
        }
    }

    private static String likelyCause(long millis, long nowMillis) {
        if (millis == 0) {
            return "leave it out if unknown";
        } else if (isNear(millis / 1000, nowMillis)) {
            return "is that in microseconds?";
        } else if (isNear(millis / 1_000_000, nowMillis)) {
            return "is that in nanoseconds?";
        } else if (millis < nowMillis && isNear(millis * 1000, nowMillis)) {
            return "is that in seconds?";
        } else if (millis < nowMillis && Math.abs(millis + GPS_ERA_MILLIS - nowMillis) < TEN_YEARS_MILLIS / 10) {
            return "has the receiver's GPS week rolled over?";
        }
        return "send old reports as writes that are not live";
    }

    /** Whether a live report may have this fix time. */
    public static boolean isNear(long millis, long nowMillis) {
        return Math.abs(millis - nowMillis) <= TEN_YEARS_MILLIS;
    }

    /** Whether it needs a key that no other mark of its object has. A release may share its claim's, and a renewal needs none. */
    public static boolean needsKey(Mark mark) {
        return mark.getHolder().isEmpty()
                || (mark.getAddCount() > 0 && !mark.getRenew())
                || FieldRules.changesFields(mark);
    }

    /** Whether it is a holder's drop with a key, which keeps a late copy from dropping that holder's next claim. */
    public static boolean isKeyedRelease(Mark mark) {
        return !needsKey(mark) && mark.getDropCount() > 0 && !mark.getKey().isEmpty();
    }

    public static void checkId(String id) {
        QueryRules.checkText("id", id, Limits.ID_BYTES);
    }

    private static void checkUpdate(WriteFields write) {
        checkOrder(write);
        forbidOthers(write, "update");
        require(write.hasLon(), "lon");
        require(write.hasLat(), "lat");
        QueryRules.checkPlace("", write.getLon(), write.getLat());
        if (!(write.getSpeed() >= 0 && Double.isFinite(write.getSpeed()))) {
            throw BadInput.of(
                    "speed must be a finite number of 0 or more, but is %s; leave it out or give -1 if unknown",
                    write.getSpeed());
        }
        if (!(write.getHeading() >= 0 && write.getHeading() <= 360)) {
            throw BadInput.of(
                    "heading must be from 0 to 360, but is %s; leave it out or give -1 if unknown", write.getHeading());
        }
        checkTtl(write);
        checkFixTime(write.getFixTime());
        if (write.hasTags() && !write.tags().isWithinLimits()) {
            checkLabels("tags", write.tagsAsGiven());
        }
        if (write.hasFields() && !write.hasValidFields()) {
            FieldRules.checkValues("fields", write.fieldsAsGiven());
        }
    }

    private static void checkFieldsOfMark(Mark mark, boolean hasTtl) {
        if (FieldRules.changesFields(mark)) {
            FieldRules.checkMark(mark);
            if (hasTtl && mark.getAddCount() == 0 && !mark.getRenew()) {
                throw new BadInput(
                        "ttlSeconds is for the marks in add, and fields do not expire; set one to null to drop it");
            }
        }
    }

    private static void checkTtl(WriteFields write) {
        if (write.hasTtlSeconds() && !(write.getTtlSeconds() > 0 && write.getTtlSeconds() <= Limits.TTL_SECONDS)) {
            throw BadInput.of(
                    "ttlSeconds must be above 0 and at most %d, but is %s", Limits.TTL_SECONDS, write.getTtlSeconds());
        }
    }

    /** A time in seconds would fall in early 1970, and the object would expire at once without a word. */
    static boolean isMillis(long millis) {
        return millis >= 0 && (millis < 1_000_000_000L || millis >= EARLY_1970_MILLIS);
    }

    private static void checkFixTime(long millis) {
        if (!isMillis(millis)) {
            throw BadInput.of(
                    "fixTime must be in milliseconds since 1970, but is %d%s",
                    millis, millis < 0 ? "" : "; is that in seconds?");
        }
    }

    private static void checkForget(WriteFields write) {
        forbid(write.idLength() > 0, "id", "forget");
        forbidOrder(write, "forget");
        forbidReport(write, "forget");
        forbidOthers(write, "forget");
        checkLineage(write.getForget().getRestored());
        long seconds = write.getForget().getGoneSeconds();
        if (seconds < Limits.LEAST_GONE_SECONDS || seconds > Limits.TTL_SECONDS) {
            throw BadInput.of(
                    "forget.goneSeconds must be from %d to %d, but is %d",
                    Limits.LEAST_GONE_SECONDS, Limits.TTL_SECONDS, seconds);
        }
    }

    private static void checkMark(Mark mark) {
        require(!mark.getHolder().isEmpty() || !mark.getRenew(), "holder");
        if (!needsKey(mark) && mark.getDropCount() > 0 && mark.getKey().isEmpty()) {
            throw new BadInput(
                    "key is missing; give each release a new one, so that a late copy cannot drop its holder's next claim");
        }
        if (needsKey(mark) || !mark.getKey().isEmpty()) {
            require(!mark.getKey().isEmpty(), "key");
            QueryRules.checkText("key", mark.getKey(), Limits.KEY_BYTES);
        }
        checkLabels("add", mark.getAddList());
        checkLabels("drop", mark.getDropList());
        QueryRules.checkFilter(mark.getCondition());
        for (String added : mark.getAddList()) {
            if (mark.getDropList().contains(added)) {
                throw BadInput.of("%s is in both add and drop", BadInput.quote(added));
            }
        }
    }

    private static void checkHolder(Mark mark, boolean hasTtl) {
        if (mark.getHolder().isEmpty()) {
            return;
        }
        QueryRules.checkText("holder", mark.getHolder(), Limits.KEY_BYTES);
        require(hasTtl || !mark.getRenew(), "ttlSeconds");
        if (!mark.getRenew() && mark.getAddCount() == 0 && mark.getDropCount() == 0) {
            throw new BadInput("a holder needs add, drop or renew");
        }
    }

    private static void checkStored(String id, StoredObject stored) {
        if (!stored.getId().isEmpty() && !stored.getId().equals(id)) {
            throw BadInput.of("stored.id is %s, but id is %s", BadInput.quote(stored.getId()), BadInput.quote(id));
        }
        if (stored.hasKey()) {
            checkKey(stored);
        }
        require(stored.hasSeq() || !stored.getPlaced(), "stored.seq");
        checkCount("stored.seq", stored.getSeq());
        checkCount("stored.epoch", stored.getEpoch());
        checkCount("stored.reported", stored.getReported());
        checkCount("stored.expires", stored.getExpires());
        checkRange("stored.lonE7", stored.getLonE7(), -HALF_TURN_E7, HALF_TURN_E7);
        checkRange("stored.latE7", stored.getLatE7(), -HALF_TURN_E7 / 2, HALF_TURN_E7 / 2);
        checkRange("stored.headingE7", stored.getHeadingE7(), -HALF_TURN_E7, HALF_TURN_E7);
        checkRange("stored.speedMicros", stored.getSpeedMicros(), 0, Limits.STORED_SPEED * 1_000_000);
        checkRange("stored.derivedSpeedMicros", stored.getDerivedSpeedMicros(), 0, Limits.STORED_SPEED * 1_000_000);
        checkCount("stored.fixTime", stored.getFixTime());
        checkCount("stored.exported", stored.getExported());
        checkVersion("stored.tagsVersion", stored.getTagsVersion(), stored);
        checkVersion("stored.marksVersion", stored.getMarksVersion(), stored);
        checkVersion("stored.fieldsVersion", stored.getFieldsVersion(), stored);
        stored.getMarkFieldsList()
                .forEach(field -> checkVersion("stored.markFields.version", field.getVersion(), stored));
        FieldRules.checkStored(stored);
        checkVersion("stored.lastRemoval", stored.getLastRemoval(), stored);
        checkRange("the number of stored.ties", stored.getTies().getVersionsCount(), 0, Restores.MOST_TIES);
        stored.getTies().getVersionsList().forEach(version -> checkVersion("stored.ties", version, stored));
        if (Long.compareUnsigned(stored.getTies().getInARowFrom(), stored.getSeq()) > 0) {
            throw new BadInput("stored.ties.inARowFrom must not be above stored.seq");
        }
        checkVersion("stored.ties.floor", stored.getTies().getFloor(), stored);
        checkLabels("stored.endedMarks", stored.getEndedMarksList());
        checkLabels("stored.endedFields", stored.getEndedFieldsList());
        checkLineage(stored);
        if (stored.hasFields() || stored.hasFieldsVersion()) {
            require(stored.hasSeq(), "stored.seq");
            require(!stored.hasFieldsVersion() || stored.getFieldsVersion().hasSeq(), "stored.fieldsVersion.seq");
        }
        stored.getOlderMarksMap().forEach((mark, version) -> {
            checkVersion("stored.olderMarks", version, stored);
            if (!stored.getMarksList().contains(mark)) {
                throw BadInput.of("%s is in stored.olderMarks, but not in stored.marks", BadInput.quote(mark));
            }
        });
        if (stored.getTagsCount() > 0) {
            require(stored.hasSeq(), "stored.seq");
            require(!stored.hasTagsVersion() || stored.getTagsVersion().hasSeq(), "stored.tagsVersion.seq");
        }
        for (StoredVisit visit : stored.getVisitsList()) {
            FenceRules.checkName("stored.visits.fence", visit.getFence());
            checkCount("stored.visits.snapshot", visit.getSnapshot());
        }
        stored.getEndedVisitsList().forEach(fence -> FenceRules.checkName("stored.endedVisits", fence));
        checkLabels("stored.tags", stored.getTagsList());
        checkLabels("stored.marks", stored.getMarksList());
        stored.getMarkExpiresMap().forEach((mark, expires) -> {
            checkCount("stored.markExpires", expires);
            if (!stored.getMarksList().contains(mark)) {
                throw BadInput.of("%s is in stored.markExpires, but not in stored.marks", BadInput.quote(mark));
            }
        });
        stored.getMarkHoldersMap().forEach((mark, holder) -> {
            QueryRules.checkText("stored.markHolders", holder, Limits.KEY_BYTES);
            if (!stored.getMarksList().contains(mark)) {
                throw BadInput.of("%s is in stored.markHolders, but not in stored.marks", BadInput.quote(mark));
            }
        });
    }

    private static void checkLineage(StoredObject stored) {
        checkRange("the number of stored.sources", stored.getSourcesCount(), 0, Restores.MOST_ANCESTORS);
        checkRange("the number of stored.ancestors", stored.getAncestorsCount(), 0, Restores.MOST_ANCESTORS);
        checkRange("the number of stored.expiryOrigins", stored.getExpiryOriginsCount(), 0, Limits.TAGS);
        stored.getExpiryOriginsMap().values().forEach(backup -> QueryRules.checkKnown("stored.expiryOrigins", backup));
        QueryRules.checkKnown("stored.backup", stored.getBackup());
        stored.getSourcesList().forEach(backup -> QueryRules.checkKnown("stored.sources", backup));
        stored.getAncestorsList().forEach(backup -> QueryRules.checkKnown("stored.ancestors", backup));
    }

    private static void checkVersion(String field, StoredVersion version, StoredObject stored) {
        checkCount(field + ".seq", version.getSeq());
        checkCount(field + ".epoch", version.getEpoch());
        if (Restores.isAbove(version, stored)) {
            throw BadInput.of("%s must not be above stored.epoch and stored.seq", field);
        }
    }

    private static void checkKey(StoredObject stored) {
        if (!stored.toBuilder()
                .clearId()
                .clearKey()
                .clearExported()
                .clearClockGapMicros()
                .build()
                .equals(StoredObject.getDefaultInstance())) {
            throw new BadInput("stored.key goes with no field but stored.id; restore the object in a write of its own");
        }
        MarkKey key = stored.getKey();
        QueryRules.checkText("stored.key.key", key.getKey(), Limits.KEY_BYTES);
        checkCount("stored.key.snapshot", key.getSnapshot());
        if (key.getReason() == WriteDetail.Reason.UNRECOGNIZED) {
            throw WriteFields.unknownField();
        }
        if (!List.of(Outcome.APPLIED, Outcome.CONFLICT, Outcome.INVALID).contains(key.getOutcome())) {
            throw BadInput.of("stored.key.outcome must be APPLIED, CONFLICT or INVALID, but is %s", key.getOutcome());
        }
    }

    private static void checkOrder(WriteFields write) {
        require(write.hasSeq(), "seq");
        checkCount("seq", write.getSeq());
        checkCount("epoch", write.getEpoch());
    }

    private static void checkCount(String field, long unsigned) {
        if (unsigned < 0) {
            throw BadInput.of(
                    "%s must be from 0 to %d, but is %s", field, Long.MAX_VALUE, Long.toUnsignedString(unsigned));
        }
    }

    private static void checkRange(String field, int value, int least, int most) {
        if (value < least || value > most) {
            throw BadInput.of("%s must be from %d to %d, but is %d", field, least, most, value);
        }
    }

    private static void checkLabels(String field, List<String> labels) {
        QueryRules.checkTexts(field, labels, Limits.TAGS, Limits.TAG_BYTES);
    }

    private static void forbidOrder(WriteFields write, String op) {
        forbid(write.hasSeq(), "seq", op);
        forbid(write.getEpoch() != 0, "epoch", op);
    }

    private static void forbidReport(WriteFields write, String op) {
        forbidPlace(write, op);
        forbid(write.hasTtlSeconds(), "ttlSeconds", op);
    }

    private static void forbidPlace(WriteFields write, String op) {
        forbid(write.hasLon(), "lon", op);
        forbid(write.hasLat(), "lat", op);
        forbid(write.hasSpeed(), "speed", op);
        forbid(write.hasHeading(), "heading", op);
        forbid(write.hasFixTime(), "fixTime", op);
        forbid(write.hasTags(), "tags", op);
        forbid(write.hasFields(), "fields", op);
    }

    private static void forbidOthers(WriteFields write, String op) {
        forbid(write.hasMark(), "add, drop, if, key, holder or renew", op);
        forbid(write.hasStored(), "stored", op);
    }

    private static void forbid(boolean present, String field, String op) {
        if (present) {
            throw BadInput.of("%s does not belong to the op %s", field, op);
        }
    }

    private static void require(boolean present, String field) {
        if (!present) {
            throw BadInput.of("%s is missing", field);
        }
    }
}
