package io.starling.index.matching;

import io.starling.index.cells.Track;
import io.starling.index.objects.ChangeLog;
import java.util.Arrays;

/** The old and the new track of each change that visits a grid that looks ahead. They are laid once for all its grids. */
final class Tracks {
    // The tracks of the change that was laid last.
    final Track oldTrack = new Track();
    final Track track = new Track();

    private final ChangeLog log;

    /** By change: the longitude and latitude per second of the old track, and of the new. NaN if it is not straight. */
    private float[] rates = {};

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
            if (4 * change >= rates.length) {
                rates = Arrays.copyOf(rates, 4 * log.size());
            }
            lay(oldTrack, log.oldPlace(change), log.oldMotion(change), 4 * change);
            lay(track, log.place(change), log.motion(change), 4 * change + 2);
        }
    }

    float lonPerSecond(int change, boolean old) {
        return rates[4 * change + (old ? 0 : 2)];
    }

    float latPerSecond(int change, boolean old) {
        return rates[4 * change + (old ? 1 : 3)];
    }

    private void lay(Track which, long place, long motion, int at) {
        which.lay(place, motion);
        rates[at] = which.isStraight() ? (float) which.lonPerSecond() : Float.NaN;
        rates[at + 1] = (float) which.latPerSecond();
    }
}
