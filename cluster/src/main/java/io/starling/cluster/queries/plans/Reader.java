package io.starling.cluster.queries.plans;

import io.starling.cluster.queries.hosts.Reported;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Somebody who gets a plan's result. It is <em>live</em> from {@link #onLive} to {@link #onInterrupted}: with the changes
 * that its audience gets, it is then exact at every snapshot that all the plan's hosts report. No callback may call the
 * plans.
 */
public abstract class Reader {
    public final int number;

    final Audience audience;

    @Nullable
    Plan plan;

    /** In place of a plan, for a query by id. */
    IdQueries.@Nullable IdQuery byIds;

    /** Its place among the plan's readers. */
    int position;

    /** Unless 0, it has joined a plan that others read, and waits for the whole result at this snapshot or later. */
    long joinsAt;

    boolean live;

    protected Reader(Audience audience, int number) {
        this.audience = audience;
        this.number = number;
    }

    /** What it is called in the status, and whose it is. */
    protected abstract String name();

    /** A reader that wants only the first whole result is taken off its plan after that. */
    protected abstract boolean wantsOnce();

    /** A change while it is not live: a reset, a further piece, or what has happened since it was interrupted. */
    protected abstract void onCatchingUp(long snapshot, byte[] change, int offset, int length, boolean more);

    protected abstract void onLive(long snapshot);

    /** It has all changes up to a snapshot at which it is exact, and nothing is known of later ones. */
    protected abstract void onInterrupted(long exactAt);

    /** Its plan has been set aside, and will not be back soon. */
    protected abstract void onResting(String reason);

    /** Its audience was not reading, so it has been taken off its plan. It may resume from the snapshot, unless 0. */
    protected abstract void onLeftBehind(long since);

    /** The hosts are the same at {@link #onInterrupted} as they were at {@link #onLive}. One may occur twice. */
    protected final void forEachHost(Consumer<Reported> action) {
        if (byIds != null) {
            action.accept(byIds.published());
        } else if (plan != null) {
            for (Part part : plan.parts) {
                action.accept(part.route.link.reported);
            }
        }
    }

    public final boolean hasPlan() {
        return plan != null || byIds != null;
    }

    /** Its share of what its plan takes in memory. */
    public final long bytes() {
        if (byIds != null) {
            return byIds.chargedBytes;
        }
        return plan == null ? 0 : plan.chargedBytes / plan.readers.size();
    }
}
