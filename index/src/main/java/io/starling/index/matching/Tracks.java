package io.starling.index.matching;

import io.starling.index.cells.Cover;
import io.starling.index.cells.Track;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Motion;
import java.util.Arrays;

/** The old and the new track of each change that visits a grid that looks ahead. They are laid once for all its grids. */
final class Tracks {
    /** In place of the rate of longitude: the track is not straight. */
    static final int CURVED = Integer.MIN_VALUE;

    // The tracks and the speed classes of the change that was laid last.
    final Track oldTrack = new Track();
    final Track track = new Track();
    int oldClass;
    int speedClass;

    private final ChangeLog log;

    /** By change: the rates of longitude and latitude of the old track, and of the new, as a {@link Cover} takes them. */
    private int[] rates = {};

    private int laid;

    Tracks(ChangeLog log) {
        this.log = log;
    }

    void forget() {
        laid = -1;
    }

    void lay(int change) {
        if (laid != change) {
            laid = change;
            oldClass = Motion.projectedClass(log.oldMotion(change));
            speedClass = Motion.projectedClass(log.motion(change));
            if (4 * change >= rates.length) {
                rates = Arrays.copyOf(rates, 4 * log.size());
            }
            lay(oldTrack, log.oldPlace(change), log.oldMotion(change), 4 * change);
            lay(track, log.place(change), log.motion(change), 4 * change + 2);
        }
    }

    int lonRate(int change, boolean old) {
        return rates[4 * change + (old ? 0 : 2)];
    }

    int latRate(int change, boolean old) {
        return rates[4 * change + (old ? 1 : 3)];
    }

    private void lay(Track which, long place, long motion, int at) {
        which.lay(place, motion);
        rates[at] = which.isStraight() ? (int) (Cover.RATE_SCALE * Cover.LON_UNITS * which.lonPerSecond()) : CURVED;
        rates[at + 1] = (int) (Cover.RATE_SCALE * which.latPerSecond());
    }
}
