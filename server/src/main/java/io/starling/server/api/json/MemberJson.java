package io.starling.server.api.json;

import static io.starling.server.api.json.ByteBuilder.ascii;

import io.starling.api.Fields;
import io.starling.api.v1.Member;

/** Writes a member of a result, whole or run by run. Only the age depends on the line. */
final class MemberJson {
    private static final byte[] ID = ascii("{\"id\":");
    private static final byte[] EPOCH = ascii(",\"epoch\":");
    private static final byte[] SEQ = ascii(",\"seq\":");
    private static final byte[] LON = ascii(",\"lon\":");
    private static final byte[] LAT = ascii(",\"lat\":");
    private static final byte[] METERS = ascii(",\"meters\":");
    private static final byte[] TAGS = ascii(",\"tags\":[");
    private static final byte[] MARKS = ascii(",\"marks\":[");
    private static final byte[] FIELDS = ascii(",\"fields\":{");
    private static final byte[] SPEED = ascii(",\"speed\":");
    private static final byte[] HEADING = ascii(",\"heading\":");
    private static final byte[] ROAD_SECONDS = ascii(",\"roadSeconds\":");
    private static final byte[] ROAD_METERS = ascii(",\"roadMeters\":");
    private static final byte[] SPEED_CLASS = ascii(",\"speedClass\":");
    private static final byte[] AGE = ascii(",\"ageMs\":");

    private MemberJson() {}

    /** It is {@code measured} when its query has a centre. */
    static void write(MemberFields member, boolean measured, long snapshot, ByteBuilder out) {
        id(member.bytes(), member.idStart, member.idEnd, out);
        report(member, measured, out);
        labels(member, out);
        upToAge(member, out);
        age(member.reported, snapshot, out);
    }

    static void id(byte[] utf8, int from, int to, ByteBuilder out) {
        out.add(ID).quoted(utf8, from, to);
    }

    static void report(MemberFields member, boolean measured, ByteBuilder out) {
        if (member.epoch != 0) {
            out.add(EPOCH).whole(member.epoch);
        }
        out.add(SEQ).whole(member.seq).add(LON).decimal(member.lonE7).add(LAT).decimal(member.latE7);
        if (measured) {
            out.add(METERS).decimal(Math.round(member.meters * 1e4) * 1000);
        }
    }

    /** With them go the values that the query includes, since a change of either is a move. */
    static void labels(MemberFields member, ByteBuilder out) {
        labels(member, Member.TAGS_FIELD_NUMBER, out.add(TAGS));
        if (member.marked) {
            labels(member, Member.MARKS_FIELD_NUMBER, out.add(MARKS));
        }
        for (Fields field = member.labels(); member.including && field.next(); ) {
            switch (field.number()) {
                case Member.FIELDS_FIELD_NUMBER -> fields(field.inside(), out.add(FIELDS));
                case Member.SPEED_FIELD_NUMBER -> out.add(SPEED).number(field.doubleValue());
                case Member.HEADING_FIELD_NUMBER -> out.add(HEADING).number(field.doubleValue());
                case Member.ROAD_SECONDS_FIELD_NUMBER -> out.add(ROAD_SECONDS).number(field.doubleValue());
                case Member.ROAD_METERS_FIELD_NUMBER -> out.add(ROAD_METERS).number(field.doubleValue());
                default -> {}
            }
        }
    }

    static void upToAge(MemberFields member, ByteBuilder out) {
        out.add(SPEED_CLASS).whole(member.speedClass).add(AGE);
    }

    static void age(long reported, long snapshot, ByteBuilder out) {
        out.whole(ageMs(reported, snapshot)).add('}');
    }

    static long ageMs(long reported, long snapshot) {
        return (snapshot - reported) / 1000;
    }

    private static void labels(MemberFields member, int number, ByteBuilder out) {
        int first = out.size();
        for (Fields label = member.labels(); label.next(); ) {
            if (label.number() == number) {
                if (out.size() > first) {
                    out.add(',');
                }
                out.quoted(label.bytes(), label.start(), label.end());
            }
        }
        out.add(']');
    }

    /** Each entry has a name and then a value. */
    private static void fields(Fields entries, ByteBuilder out) {
        int first = out.size();
        while (entries.next()) {
            if (out.size() > first) {
                out.add(',');
            }
            Fields entry = entries.inside();
            entry.next();
            out.quoted(entry.bytes(), entry.start(), entry.end()).add(':');
            entry.next();
            out.number(entry.doubleValue());
        }
        out.add('}');
    }
}
