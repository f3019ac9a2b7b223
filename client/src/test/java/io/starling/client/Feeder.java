package io.starling.client;

import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.client.ScriptedGateway.Subscriber;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves every watch of some gateways. Each result is one object, whose seq is the snapshot. */
final class Feeder {
    private static final class Served {
        final Map<String, Integer> numbers = new HashMap<>();
        int nextNumber;
    }

    private final List<ScriptedGateway> gateways;
    private final Map<Subscriber, Served> streams = new HashMap<>();
    private long snapshot = 1;
    private int starts;

    /** While set, progress calls every query stale by itself. */
    boolean hostsAreLate;

    boolean allAreStale;

    /** While set, a write is late, which only local pongs pass. */
    boolean writeIsLate;

    /** How much newer the progress is on all but each gateway's first stream. */
    long leadOfLaterStreams;

    Feeder(List<ScriptedGateway> gateways) {
        this.gateways = gateways;
        gateways.forEach(gateway -> gateway.onWatchOp = (stream, op) -> {
            if (!gateway.silent) {
                take(stream, op);
            }
        });
    }

    /** Moves the object, or else only sends progress. Returns the new snapshot. */
    synchronized long round(boolean moves) {
        snapshot++;
        for (ScriptedGateway gateway : gateways) {
            for (Subscriber stream : gateway.silent ? List.<Subscriber>of() : gateway.subscribers) {
                stream.pong = stream.ping;
                var frame = WatchFrame.newBuilder().setSnapshot(snapshot).setProgress(stream.progress(snapshot));
                frame.getProgressBuilder()
                        .setStale(allAreStale)
                        .setSnapshot(snapshot + (gateway.subscribers.indexOf(stream) == 0 ? 0 : leadOfLaterStreams));
                if (writeIsLate) {
                    frame.getProgressBuilder().setLocalPong(stream.pong).clearPong();
                }
                if (hostsAreLate) {
                    frame.getProgressBuilder()
                            .addAllExcept(servedOn(stream).numbers.values())
                            .getStaleBecauseBuilder()
                            .setCause("late");
                }
                for (int number : moves ? servedOn(stream).numbers.values() : List.<Integer>of()) {
                    frame.addResults(result(number));
                }
                stream.send(frame);
            }
        }
        return snapshot;
    }

    /** The names that each open stream has. */
    synchronized List<List<String>> namesByStream() {
        return gateways.stream()
                .flatMap(gateway -> gateway.subscribers.stream())
                .map(stream -> List.copyOf(servedOn(stream).numbers.keySet()))
                .toList();
    }

    synchronized int starts() {
        return starts;
    }

    private synchronized void take(Subscriber stream, WatchOp op) {
        Served served = servedOn(stream);
        if (op.hasUnwatch()) {
            served.numbers.remove(op.getUnwatch());
        } else if (op.hasWatch()) {
            starts++;
            int number = served.numbers.computeIfAbsent(op.getWatch().getName(), name -> served.nextNumber++);
            stream.send(WatchFrame.newBuilder()
                    .setSnapshot(snapshot)
                    .addReceipts(Receipt.newBuilder().setNumber(number))
                    .addResults(result(number)));
        }
    }

    private Served servedOn(Subscriber stream) {
        return streams.computeIfAbsent(stream, unused -> new Served());
    }

    private Result.Builder result(int number) {
        var car = Member.newBuilder().setKey(1).setId("car").setSeq(snapshot);
        return Result.newBuilder()
                .setNumber(number)
                .setChange(Change.newBuilder().setReset(true).addEntered(car));
    }
}
