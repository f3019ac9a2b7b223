package io.starling.index.results;

import io.starling.api.ChangeBuffer;
import io.starling.api.PackedMember;
import io.starling.api.rows.FieldSet;
import io.starling.index.labels.LabelTable;
import io.starling.index.objects.IdTable;
import io.starling.index.objects.Motion;
import io.starling.index.objects.ObjectTable;
import io.starling.index.objects.RegionObjects;
import io.starling.model.Includes;
import io.starling.model.Limits;
import io.starling.model.geo.Place;

/** Packs members straight from the object table. */
final class ChangeEncoder {
    /** An id is copied in whole words. */
    private static final int ID_ROOM_BYTES = Limits.ID_BYTES + 2 * Long.BYTES;

    private final ObjectTable table;
    private final IdTable ids;
    private final LabelTable labels;
    private final PackedMember member = new PackedMember();
    private final FieldSet fields = new FieldSet();
    private final byte[] id = new byte[ID_ROOM_BYTES];
    private byte[] included = {};

    ChangeEncoder(RegionObjects fleet) {
        table = fleet.table;
        ids = fleet.ids;
        labels = fleet.labels;
    }

    void left(int slot, boolean replaced, boolean named, ChangeBuffer change) {
        if (replaced || named) {
            change.left(table.key(slot), replaced, id, 0, named ? ids.write(slot, id, 0) : 0);
        } else {
            change.left(table.key(slot));
        }
    }

    void leanMove(int slot, double meters, ChangeBuffer change) {
        change.endAt(change.addReport(report(slot, meters), false, false, 0));
    }

    void whole(int slot, double meters, boolean enters, int includes, ChangeBuffer change) {
        int set = labels.setOf(table.labels(slot));
        int includedBytes = includes == Includes.NONE ? 0 : encodeIncluded(slot, includes);
        int labelBytes = labels.encodedBytes(set) + includedBytes;
        int at = change.addReport(report(slot, meters), enters, true, ID_ROOM_BYTES + labelBytes);
        if (enters) {
            at = ids.write(slot, change.array(), at);
        }
        at = PackedMember.beginState(change.array(), at, table.epoch(slot), labelBytes);
        at = labels.encode(set, change.array(), at);
        if (includedBytes > 0) {
            System.arraycopy(included, 0, change.array(), at, includedBytes);
        }
        change.endAt(at + includedBytes);
    }

    /** Returns their length. */
    private int encodeIncluded(int slot, int includes) {
        labels.readFields(table.labels(slot), fields);
        int room = Includes.MOST_OTHER_BYTES + fields.encodedBytes();
        included = included.length >= room ? included : new byte[2 * room];
        long motion = table.motion(slot);
        return Includes.write(includes, fields, Motion.speedMicros(motion), Motion.headingE7(motion), included, 0);
    }

    private PackedMember report(int slot, double meters) {
        member.key = table.key(slot);
        member.speedClass = Motion.speedClass(table.motion(slot));
        member.lonE7 = Place.lon(table.place(slot));
        member.latE7 = Place.lat(table.place(slot));
        member.meters = meters;
        member.seq = table.seq(slot);
        member.reported = table.reported(slot);
        return member;
    }
}
