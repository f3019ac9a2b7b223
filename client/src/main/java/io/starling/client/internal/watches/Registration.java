package io.starling.client.internal.watches;

import io.starling.api.Members;
import io.starling.api.v1.StaleCause;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where one standing query is registered, and how far that has come. A change to its result needs none of this. */
final class Registration {
    static final int NO_NUMBER = -1;

    /** A stream, as the queries on it see it. It knows each by its number. */
    interface Feed {
        int id();

        Coverage coverage();

        Pongs localPongs();

        /** Whether it has queries with {@code of}, so that only its local pongs hold. */
        boolean hasCentres();

        /** What its gateway last gave as the cause of staleness. */
        @Nullable
        StaleCause staleBecause();

        void onFed(int number);

        void onFrozen(int number);

        void onTold(int number, boolean stale);
    }

    /** Null while it has none. */
    @Nullable
    Feed stream;

    /** Rises whenever it leaves a stream, so that a receipt from an earlier stay there is known for one. */
    int stay;

    /** Its position in the stream's list. */
    int position;

    boolean queued;
    long sentVersion;

    // What the newest receipt has accepted.
    int number = NO_NUMBER;
    long acceptedVersion;

    /** An area without moves, whose members' other fields are not kept current. */
    boolean idsOnly;

    /** The gateway may send a change, and not only a reset. */
    boolean based;

    /** A result that is not shown yet, because it lacks pieces or is older than the one that is. */
    @Nullable
    Members staged;

    /** Its snapshot, or 0 while it lacks pieces. */
    long stagedAt;

    /** It is a whole result that is being staged, and not a change. */
    boolean stagedWhole;

    Feed stream() {
        return Objects.requireNonNull(stream);
    }
}
