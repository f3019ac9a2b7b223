package io.starling.server.api.json;

import io.starling.api.Fields;
import io.starling.api.PackedMember;
import io.starling.api.v1.Member;

/** One encoded {@link Member} after another, read where it lies. */
final class MemberFields {
    private final Fields field = new Fields();
    int idStart;
    int idEnd;
    long epoch;
    long seq;
    int lonE7;
    int latE7;
    double meters;

    /** What a packed member ranks by: its cost by road if it has one, and else its distance. */
    double rank;

    long reported;
    int speedClass;
    boolean marked;

    /** It has values that its query includes, or a cost by road. */
    boolean including;

    private int labelsStart;
    private int labelsEnd;

    MemberFields read(byte[] bytes, int from, int to) {
        idStart = from;
        idEnd = from;
        epoch = 0;
        seq = 0;
        lonE7 = 0;
        latE7 = 0;
        meters = 0;
        reported = 0;
        speedClass = 0;
        marked = false;
        including = false;
        labelsStart = to;
        labelsEnd = to;
        for (field.open(bytes, from, to); field.next(); ) {
            switch (field.number()) {
                case Member.ID_FIELD_NUMBER -> {
                    idStart = field.start();
                    idEnd = field.end();
                }
                case Member.EPOCH_FIELD_NUMBER -> epoch = field.value();
                case Member.SEQ_FIELD_NUMBER -> seq = field.value();
                case Member.LON_E7_FIELD_NUMBER -> lonE7 = (int) field.value();
                case Member.LAT_E7_FIELD_NUMBER -> latE7 = (int) field.value();
                case Member.METERS_FIELD_NUMBER -> meters = field.doubleValue();
                case Member.REPORTED_FIELD_NUMBER -> reported = field.value();
                case Member.SPEED_CLASS_FIELD_NUMBER -> speedClass = (int) field.value();
                case Member.TAGS_FIELD_NUMBER,
                        Member.MARKS_FIELD_NUMBER,
                        Member.FIELDS_FIELD_NUMBER,
                        Member.SPEED_FIELD_NUMBER,
                        Member.ROAD_SECONDS_FIELD_NUMBER,
                        Member.ROAD_METERS_FIELD_NUMBER,
                        Member.HEADING_FIELD_NUMBER -> {
                    marked |= field.number() == Member.MARKS_FIELD_NUMBER;
                    including |= field.number() >= Member.FIELDS_FIELD_NUMBER;
                    labelsStart = Math.min(labelsStart, field.fieldStart());
                    labelsEnd = field.end();
                }
                default -> {}
            }
        }
        return this;
    }

    /** Of a lean move it reads only the report. */
    void read(PackedMember member) {
        idStart = member.idAt + 1;
        idEnd = member.idAt + member.idBytes;
        seq = member.seq;
        lonE7 = member.lonE7;
        latE7 = member.latE7;
        meters = member.meters;
        rank = meters;
        reported = member.reported;
        speedClass = member.speedClass;
        if (member.stateBytes > 0) {
            epoch = member.epoch();
            labelsStart = member.labelsAt();
            labelsEnd = member.stateAt + member.stateBytes;
            marked = false;
            including = false;
            for (field.open(member.bytes(), labelsStart, labelsEnd); field.next(); ) {
                marked |= field.number() == Member.MARKS_FIELD_NUMBER;
                including |= field.number() >= Member.FIELDS_FIELD_NUMBER;
                if (field.number() == Member.ROAD_SECONDS_FIELD_NUMBER
                        || field.number() == Member.ROAD_METERS_FIELD_NUMBER) {
                    rank = field.doubleValue();
                }
            }
        }
    }

    /** The array that was read. */
    byte[] bytes() {
        return field.bytes();
    }

    /** A run of fields that holds all the tags, the marks and the included values. */
    Fields labels() {
        return field.open(bytes(), labelsStart, labelsEnd);
    }
}
