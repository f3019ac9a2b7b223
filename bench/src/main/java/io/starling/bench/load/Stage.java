package io.starling.bench.load;

import io.starling.bench.city.City;
import io.starling.bench.measure.Timeline;
import io.starling.bench.oracle.Evidence;
import io.starling.bench.oracle.Promises;
import io.starling.client.StarlingClient;

/** What all the players of one load share. */
record Stage(
        City city,
        Part part,
        StarlingClient client,
        Clock clock,
        Timeline timeline,
        Evidence evidence,
        Promises promises,
        LibraryCpu library,
        Borders borders) {

    /**
     * Returns the second in which to book a stretch of time that ends now. One that began in the measured time is booked
     * there, however late it ends.
     */
    double bookingTime(double since, double now) {
        int end = city.plan().endSecond();
        return since < end ? Math.min(now, end - 1) : now;
    }

    /** Returns the length of a stretch of time, less any part of the warm-up that reaches into the measured time. */
    long stretchMicros(double since, double now) {
        int warmup = city.plan().warmupSeconds();
        return (long) (1e6 * (now - (now < warmup ? since : Math.max(since, warmup))));
    }
}
