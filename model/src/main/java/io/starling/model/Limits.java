package io.starling.model;

import io.starling.api.rows.FieldSet;

/** The most that a caller may bring. The manual or {@code openapi.yaml} states each, and a refusal names it. */
public final class Limits {
    /** An object's id. */
    public static final int ID_BYTES = 64;

    /** One tag or mark. */
    public static final int TAG_BYTES = 128;

    /** An object's tags, its marks, and each list in a mark. */
    public static final int TAGS = 64;

    /** Each of a filter's three lists. */
    public static final int FILTER_TAGS = 256;

    /** The fields that an object has from reports. It may have as many again from marks. */
    public static final int FIELDS = FieldSet.MOST / 2;

    /** The ranges of one filter. */
    public static final int RANGES = FieldSet.MOST;

    public static final int FIELD_NAME_BYTES = FieldSet.MOST_NAME_BYTES;

    /** The key that makes a mark safe to retry. */
    public static final int KEY_BYTES = 128;

    /** A standing query's name. */
    public static final int NAME_BYTES = 256;

    public static final int K = 1_000;
    /** The greatest k of a query that shares the gRPC stream {@code Ask} with others. */
    public static final int SMALL_K = 100;

    /** That are answered at one snapshot. */
    public static final int BATCH_QUERIES = 10_000;

    /** The objects of one query by id. */
    public static final int IDS = 1_000;

    public static final int CENTRED_QUERIES_IN_BATCH = 100;
    public static final int LISTED_WATCHES = 500;
    public static final int EXCLUDES = 10_000;

    /** The corners of all an area's rings together. */
    public static final int CORNERS = 250_000;

    /** The same for the area of a nearest query, which every region gets whole, and again with each move. */
    public static final int NEAREST_CORNERS = 12_000;

    public static final int AHEAD_SECONDS = 120;

    /** The longest way of a query by road. */
    public static final int ROAD_SECONDS = 1_800;

    public static final int ROAD_METERS = 30_000;

    /** One road map's file. */
    public static final int MAP_BYTES = 1 << 30;

    /** The road maps of one space. */
    public static final int MAPS = 32;

    public static final int CLUSTER_MAPS = 256;

    /** Look-ahead counts faster objects as this fast, in metres a second. */
    public static final int SPEED = 70;

    /** A higher speed is stored as this one. */
    public static final int STORED_SPEED = 2_000;

    /** Ten years. */
    public static final int TTL_SECONDS = 315_360_000;

    /** An id is not forgotten sooner after it has gone, since results that are on their way name it by its slot. */
    public static final int LEAST_GONE_SECONDS = 60;

    public static final int WATCHES_PER_STREAM = 1_000_000;

    /** One gRPC message, one query's body, and one watch line. */
    public static final int MESSAGE_BYTES = 16 << 20;

    /** The strings and nested messages in one gRPC message. A write with tags has about five. */
    public static final int MESSAGE_ENTRIES = 500_000;

    /** One line of an HTTP write. The body may have any length. */
    public static final int WRITE_LINE_BYTES = 1 << 20;

    /** The least patience that a gRPC write stream may declare, in milliseconds. */
    public static final int LEAST_PATIENCE_MS = 20;

    /** How long a live write may take from reaching a node that stands by to reaching its gateway, in milliseconds. */
    public static final int STANDBY_WAIT_MS = 150;

    /** The heap is divided by this to give the bytes that a node buffers for all its callers together. */
    public static final int HEAP_PARTS = 3;

    /** Replies to HTTP writes that wait in temporary files for callers who have not read them yet. */
    public static final long SPOOLED_BYTES = 2L << 30;

    public static final int JSON_DEPTH = 32;

    /** A field's name. The parser keeps thousands of the names that it has met, outside any caller's share. */
    public static final int JSON_NAME_BYTES = 1024;

    /** An HTTP request's first line, and its headers. */
    public static final int HEADER_BYTES = 32 << 10;

    /** Open connections to one node's public port. */
    public static final int CONNECTIONS = 10_000;

    /** Open gRPC calls on one connection. */
    public static final int CALLS_PER_CONNECTION = 10_000;

    /** An HTTP connection on which no byte moves either way for so long is closed. */
    public static final int IDLE_SECONDS = 300;

    /** A cluster takes so many times the fences, forwarders, sources and event streams of one space, so none can use them up. */
    public static final int SPACE_SHARES = 2;

    private Limits() {}
}
