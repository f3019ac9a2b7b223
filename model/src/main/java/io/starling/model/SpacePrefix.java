package io.starling.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.starling.api.v1.Fence;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import java.util.List;

/**
 * How ids and names say which space they are of, inside the cluster. They begin with the space's number, behind a mark that
 * no valid input has, so no caller can spell another space's. Those of {@code default}, whose number is 0, have no prefix.
 * This is part of the disk format.
 */
public final class SpacePrefix {
    public static final int DEFAULT = 0;
    public static final int LAST_NUMBER = (1 << 24) - 1;

    /** Of an id's prefix. By itself, that prefix is the hidden first tag by which regions tell the spaces apart. */
    public static final int BYTES = 4;

    /** The longest id with its prefix. */
    public static final int ID_BYTES = BYTES + Limits.ID_BYTES;

    /** Of the hidden tag as a field of a {@link Member}. */
    public static final int LABEL_BYTES = 2 + BYTES;

    /** UTF-8 has no such byte. */
    private static final byte ID_MARK = (byte) 0xFF;

    /** Names may have no control characters. So a space's names sort together, and before those of {@code default}. */
    private static final char NAME_MARK = 1;

    private static final String NAMED_MARK = "\u0002";

    private static final int NAME_CHARS = 7;

    /** The public {@link Filter} has no such field, so a caller who sends it is refused. */
    private static final int FILTER_FIELD = 90;

    private SpacePrefix() {}

    public static byte[] bytes(int space) {
        return space == DEFAULT
                ? new byte[0]
                : new byte[] {ID_MARK, (byte) (space >> 16), (byte) (space >> 8), (byte) space};
    }

    public static ByteString id(int space, String id) {
        return ByteString.copyFrom(bytes(space)).concat(ByteString.copyFromUtf8(id));
    }

    /** The length of this id's prefix. */
    public static int length(byte[] id, int from, int length) {
        return length >= BYTES && id[from] == ID_MARK ? BYTES : 0;
    }

    public static int spaceOf(byte[] id, int from, int length) {
        return length(id, from, length) == 0
                ? DEFAULT
                : (id[from + 1] & 0xFF) << 16 | (id[from + 2] & 0xFF) << 8 | (id[from + 3] & 0xFF);
    }

    /** The id as its caller knows it. */
    public static ByteString plain(byte[] id, int from, int length) {
        int prefix = length(id, from, length);
        return ByteString.copyFrom(id, from + prefix, length - prefix);
    }

    /** For a fence, a channel, a forwarder, a source or a standing query. */
    public static String name(int space, String name) {
        return space == DEFAULT && !hasPrefix(name) ? name : line(space, name);
    }

    /** For a problem in the status. One without a prefix is of the whole cluster. */
    public static String line(int space, String line) {
        return NAME_MARK + Integer.toHexString(1 << 24 | space).substring(1) + line;
    }

    /** The same for a node that knows the space only by its name. */
    public static String line(String space, String line) {
        return NAMED_MARK + space + NAMED_MARK + line;
    }

    /** The name and the rest of such a line, or nothing for any other. */
    public static List<String> nameAndLine(String line) {
        return line.startsWith(NAMED_MARK) ? List.of(line.substring(1).split(NAMED_MARK, 2)) : List.of();
    }

    public static int spaceOf(String name) {
        return hasPrefix(name) ? Integer.parseInt(name, 1, NAME_CHARS, 16) : DEFAULT;
    }

    public static String plain(String name) {
        return hasPrefix(name) ? name.substring(NAME_CHARS) : name;
    }

    public static Fence plain(Fence fence) {
        return hasPrefix(fence.getName())
                ? fence.toBuilder()
                        .setName(plain(fence.getName()))
                        .setChannel(plain(fence.getChannel()))
                        .build()
                : fence;
    }

    /** What sorts just before those of the space's names that come after this text, which may be any. */
    public static String before(int space, String after) {
        return name(space, after.compareTo(" ") < 0 ? "\u001f" : after);
    }

    /** What sorts just after all names of a space other than {@code default}. */
    public static String beyond(int space) {
        return space == LAST_NUMBER ? before(DEFAULT, "") : name(space + 1, "");
    }

    /** Puts the hidden tag before the labels of an object whose id has a prefix. */
    public static ByteString labels(byte[] id, int from, ByteString labels) {
        byte[] bytes = new byte[LABEL_BYTES + labels.size()];
        bytes[0] = Member.TAGS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
        bytes[1] = BYTES;
        System.arraycopy(id, from, bytes, 2, BYTES);
        labels.copyTo(bytes, LABEL_BYTES);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Whether these labels begin with the hidden tag. */
    public static boolean isInLabels(byte[] labels, int from, int to) {
        return to - from >= LABEL_BYTES && labels[from + 1] == BYTES && labels[from + 2] == ID_MARK;
    }

    /** Confines a valid query to a space. */
    public static Query query(int space, Query query) {
        if (space == DEFAULT) {
            return query;
        }
        UnknownFieldSet number = UnknownFieldSet.newBuilder()
                .mergeVarintField(FILTER_FIELD, space)
                .build();
        return query.toBuilder()
                .setFilter(query.getFilter().toBuilder().setUnknownFields(number))
                .build();
    }

    public static int spaceOf(Filter filter) {
        UnknownFieldSet others = filter.getUnknownFields();
        return others.isEmpty()
                ? DEFAULT
                : others.getField(FILTER_FIELD).getVarintList().get(0).intValue();
    }

    public static boolean hasPrefix(String name) {
        return !name.isEmpty() && name.charAt(0) == NAME_MARK;
    }
}
