package io.starling.verify.drive;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.verify.drive.Inputs.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One object's life, as rounds that follow one another. The check relies on two rules. No later state depends on whether
 * a write that is left unknown applied: an update with tags and fields follows such an update, and a release of all marks follows a
 * renewal, which has no key. And marks that race have keys that agree up to the slash.
 */
final class Mover {
    private static final int RACERS = 3;
    private static final int RETRY_MS = 50;
    private static final int REMEMBERED = 30;
    private static final int ROUNDS_PER_LOYAL = 8;
    private static final long LOYAL_MICROS = 12_000_000;

    /** Well within the ten minutes for which a mark's key is kept. */
    private static final long REPEAT_WITHIN_MICROS = 300_000_000;

    private record Settled(Write write, long sentMicros, boolean atLevelSeven) {}

    private final Loop loop;
    private final Inputs inputs;
    private final String id;
    private final Supplier<Route> routes;
    private final BooleanSupplier provesFirstWrites;
    private final List<Settled> settled = new ArrayList<>();
    private Place place;
    private long epoch;
    private long seq;
    private int round;
    private int open;
    private boolean needsTags = true;
    private boolean needsRelease;
    private boolean justClaimed;
    private String holder = "nobody";
    private String formerHolder = holder;
    private boolean stopped;

    Mover(Loop loop, Inputs inputs, String id, Supplier<Route> routes, BooleanSupplier provesFirstWrites) {
        this.loop = loop;
        this.inputs = inputs;
        this.id = id;
        this.routes = routes;
        this.provesFirstWrites = provesFirstWrites;
        this.place = inputs.place();
    }

    void start() {
        // Some rest long enough to expire, or to show a lost write before the next one hides it.
        loop.after(inputs.random.nextInt(inputs.chance(0.02) ? 20_000 : 600), this::play);
    }

    void stop() {
        stopped = true;
    }

    boolean isIdle() {
        return open == 0;
    }

    /** Call it when the mover is idle. */
    void remove() {
        open++;
        routes.get()
                .write(
                        List.of(lastRemoval()),
                        outcome -> loop.after(RETRY_MS, () -> {
                            open--;
                            if (!isSettled(outcome)) {
                                remove();
                            }
                        }));
    }

    Write lastRemoval() {
        return Writes.remove(id, 0).setEpoch(epoch + 1).build();
    }

    private void play() {
        if (stopped) {
            return;
        }
        round++;
        int draw = needsTags ? 0 : inputs.random.nextInt(100);
        boolean follows = justClaimed && inputs.chance(0.6);
        justClaimed = false;
        if (needsRelease) {
            release();
        } else if (follows) {
            actAsHolder();
        } else if (draw < 60) {
            report(List.of(update(needsTags || inputs.chance(0.3))));
        } else if (draw < 65) {
            overtake();
        } else if (draw < 70) {
            report(List.of(update(true), update(true)));
        } else if (draw < 73) {
            needsTags = inputs.chance(0.8);
            insist(Writes.remove(id, nextSeq()).setEpoch(epoch).build());
        } else if (draw < 81) {
            race();
        } else if (draw < 86) {
            release();
        } else if (draw < 91) {
            actAsHolder();
        } else {
            repeat();
        }
    }

    /** Holds back a removal or a report with tags until the next report has applied. */
    private void overtake() {
        Write first = inputs.chance(0.3)
                ? Writes.remove(id, nextSeq()).setEpoch(epoch).build()
                : update(true);
        send(List.of(update(inputs.chance(0.2))), true, outcome -> insist(first));
    }

    private void race() {
        double ttlSeconds = inputs.chance(0.3) ? 0 : ttlSeconds();
        boolean withHolders = inputs.chance(0.7);
        for (int racer = 0; racer < RACERS; racer++) {
            String key = round + "/" + racer;
            var claim = Writes.claim(id, Inputs.CLAIMED, Queries.having(Inputs.FREE), key).toBuilder();
            claim.getMarkBuilder().addAdd(winner(racer));
            if (inputs.chance(0.3)) {
                claim.getMarkBuilder()
                        .putSetFields(Inputs.SEATS, racer)
                        .getConditionBuilder()
                        .addWhere(Queries.atLeast(Inputs.CHARGE, inputs.charge()));
            }
            if (withHolders && inputs.chance(0.9)) {
                // Only the holder keeps the other racers out.
                claim.getMarkBuilder().setHolder(key).getConditionBuilder().clearNone();
            }
            send(List.of((ttlSeconds > 0 ? claim.setTtlSeconds(ttlSeconds) : claim).build()), true, outcome -> {
                if (outcome == Outcome.APPLIED) {
                    formerHolder = holder;
                    holder = key;
                    justClaimed = true;
                }
            });
        }
    }

    private void release() {
        var release = dropAll().addDropFields(Inputs.SEATS).setKey(round + "/");
        send(List.of(Writes.mark(id, release)), true, outcome -> needsRelease &= outcome != Outcome.APPLIED);
    }

    /** Renews or releases as the last winner, whose claim may have ended, or as the one before. */
    private void actAsHolder() {
        String actor = inputs.chance(0.75) ? holder : formerHolder;
        if (!inputs.chance(0.7)) {
            var release = dropAll().setHolder(actor).setKey(round + "/");
            send(List.of(Writes.mark(id, release)), true, outcome -> justClaimed = outcome == Outcome.APPLIED);
            return;
        }
        Write.Builder write = Writes.mark(id, Mark.newBuilder().setRenew(true).setHolder(actor)).toBuilder()
                .setTtlSeconds(ttlSeconds());
        Route route = routes.get();
        open++;
        route.write(List.of(write.build()), outcome -> {
            needsRelease = outcome == Outcome.UNKNOWN || route.repeats();
            justClaimed = outcome == Outcome.APPLIED;
            finish();
        });
    }

    private double ttlSeconds() {
        return inputs.random.nextInt(1, 64) / 32.0;
    }

    private static Mark.Builder dropAll() {
        var mark = Mark.newBuilder().addDrop(Inputs.CLAIMED);
        for (int racer = 0; racer < RACERS; racer++) {
            mark.addDrop(winner(racer));
        }
        return mark;
    }

    private Write update(boolean withTags) {
        if (inputs.chance(0.02)) {
            epoch++;
            seq = 0;
        }
        place = inputs.next(place);
        var update = Writes.update(id, nextSeq(), place.lon(), place.lat()).setEpoch(epoch);
        // A heading means nothing on a pole.
        if (inputs.chance(0.6) && Math.abs(place.lat()) < 90) {
            update.setSpeed(inputs.random.nextInt(inputs.chance(0.2) ? 100 : 15));
            if (inputs.chance(0.9)) {
                update.setHeading(inputs.random.nextInt(360));
            }
        }
        if (inputs.chance(0.15)) {
            update.setTtlSeconds(0.25 * (1 + inputs.random.nextInt(inputs.chance(0.5) ? 2 : 40)));
        }
        if (inputs.chance(0.2)) {
            update.setFixTime(System.currentTimeMillis() + inputs.random.nextInt(-1500, 300));
        }
        if (withTags) {
            var tags = update.getTagsBuilder().addValues(inputs.tag);
            if (inputs.chance(0.6)) {
                tags.addValues(Inputs.FREE);
            }
            if (inputs.chance(0.3)) {
                tags.addValues(Inputs.VAN);
            }
            var fields = update.getFieldsBuilder();
            if (inputs.chance(0.9)) {
                fields.putValues(Inputs.CHARGE, inputs.charge());
            }
            if (inputs.chance(0.7)) {
                fields.putValues(Inputs.SEATS, inputs.random.nextInt(6));
            }
        }
        return update.build();
    }

    /** Half of the objects skip seqs, as phones do that count by the clock. */
    private long nextSeq() {
        seq += id.hashCode() % 2 == 0 ? 1 : inputs.random.nextInt(1, 5000);
        return seq;
    }

    private void report(List<Write> updates) {
        // An answer tells when a report without a fix time applied. Of one that has it, only its outcome does.
        send(
                updates,
                inputs.chance(0.5) || updates.stream().anyMatch(Write::hasFixTime),
                outcome -> needsTags = !isSettled(outcome));
    }

    private void insist(Write write) {
        send(List.of(write), true, outcome -> {});
    }

    /** Sends what must change nothing: a settled write, an earlier phone's report, or another with a used seq or key. */
    private void repeat() {
        settled.removeIf(old -> loop.nowMicros() - old.sentMicros > REPEAT_WITHIN_MICROS);
        if (settled.isEmpty()) {
            start();
            return;
        }
        Settled chosen = settled.get(inputs.chance(0.3) ? settled.size() - 1 : inputs.random.nextInt(settled.size()));
        Write write = chosen.write;
        if (write.hasLat() && chosen.atLevelSeven && inputs.chance(0.5)) {
            open++;
            Write removal =
                    Writes.remove(id, write.getSeq()).setEpoch(write.getEpoch()).build();
            routes.get().write(List.of(removal), outcome -> open--);
        }
        if (write.getEpoch() > 0 && inputs.chance(0.3)) {
            write = write.toBuilder()
                    .setEpoch(write.getEpoch() - 1)
                    .setSeq(1_000_000_000L + round)
                    .build();
        } else if (write.hasLat() && inputs.chance(0.3)) {
            write = write.toBuilder().setLat(write.getLat() > 0 ? -1 : 1).build();
        }
        boolean sharesKey =
                !write.getMark().getHolder().isEmpty() && write.getMark().getDropCount() > 0;
        if (write.hasMark() && !sharesKey && inputs.chance(0.3)) {
            write = write.toBuilder().setTtlSeconds(write.getTtlSeconds() + 1).build();
        }
        open++;
        routes.get().write(List.of(write), outcome -> finish());
    }

    private void send(List<Write> writes, boolean retry, Consumer<Outcome> whenDone) {
        open++;
        long sentMicros = loop.nowMicros();
        Route first = routes.get();
        long loyalMicros = round % ROUNDS_PER_LOYAL == 0 ? LOYAL_MICROS : 0;
        attempt(writes, first, sentMicros + loyalMicros, retry, false, outcome -> {
            if (isSettled(outcome)) {
                settled.add(new Settled(writes.get(writes.size() - 1), sentMicros, provesFirstWrites.getAsBoolean()));
                if (settled.size() > REMEMBERED) {
                    settled.remove(0);
                }
            }
            whenDone.accept(outcome);
            finish();
        });
    }

    /** Until the given time it repeats any failure by the same route, as a sender that cannot fail over does. */
    private void attempt(
            List<Write> writes,
            Route route,
            long loyalUntilMicros,
            boolean retry,
            boolean wasUnknown,
            Consumer<Outcome> whenDone) {
        route.write(writes, outcome -> {
            boolean loyal = !stopped && loop.nowMicros() < loyalUntilMicros;
            boolean unknown = wasUnknown || outcome == Outcome.UNKNOWN;
            if (retry && (outcome == Outcome.UNKNOWN || (outcome == Outcome.REFUSED && (unknown || loyal)))) {
                loop.after(
                        RETRY_MS,
                        () -> attempt(writes, loyal ? route : routes.get(), loyalUntilMicros, true, unknown, whenDone));
            } else {
                whenDone.accept(outcome);
            }
        });
    }

    private void finish() {
        if (--open == 0) {
            start();
        }
    }

    private static boolean isSettled(Outcome outcome) {
        return outcome == Outcome.APPLIED || outcome == Outcome.DUPLICATE || outcome == Outcome.CONFLICT;
    }

    private static String winner(int racer) {
        return "verify:by" + racer;
    }
}
