package io.starling.bench.city;

import io.starling.bench.city.Questions.Question;
import io.starling.bench.plan.Askers;
import io.starling.bench.plan.Askers.Place;
import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Stretch;
import io.starling.bench.plan.Traits;
import io.starling.bench.plan.Traits.Jolt;
import java.util.List;

/**
 * Who asks what, and when. Each standing query fills a numbered seat, kind by kind. Its asker moves at each of the seat's
 * steps, and at every seventh the next asker takes the seat.
 */
public final class Seats {
    /** A crowd in a hurry moves its queries this many times as often. */
    private static final int HURRY = 4;

    private static final double JOLTED_SHARE = 0.1;

    private final Plan plan;
    private final Traits traits;
    private final Questions questions;
    private final Stadium stadium;
    private final int count;
    private final int oneShotsPerSecond;

    Seats(Plan plan, Traits traits, Questions questions, Stadium stadium) {
        this.plan = plan;
        this.traits = traits;
        this.questions = questions;
        this.stadium = stadium;
        count = traits.standing.stream().mapToInt(Askers::count).sum();
        oneShotsPerSecond = traits.oneShots.stream().mapToInt(Askers::count).sum();
    }

    public int count() {
        return count;
    }

    public int oneShotsPerSecond() {
        return oneShotsPerSecond;
    }

    public Askers kindOf(int seat) {
        return kindAt(traits.standing, seat);
    }

    /** Returns what the seat's n-th occupant asks at this time. */
    public Question standing(int seat, int occupant, double time) {
        return questions.ask(kindOf(seat), Dice.roll(questions.characterOf(seat), occupant), time);
    }

    public Question oneShot(long number, double time) {
        long character = questions.characterOf(-1 - number);
        return questions.ask(
                kindAt(traits.oneShots, (int) (Dice.unit(character, 0) * oneShotsPerSecond)), character, time);
    }

    /** When the seat is taken. */
    public Stretch stay(int seat) {
        Askers kind = kindOf(seat);
        double delay = kind.spreadSeconds() * lot(seat, 0);
        double from = Math.max(plan.timeOfQueryShare(lot(seat, 0)), kind.stay().from() + delay);
        double until = kind.stay().until() + delay;
        return new Stretch(
                Math.max(from, joltTime(seat, Jolt.Kind.START, from)),
                Math.min(until, joltTime(seat, Jolt.Kind.END, until)));
    }

    /** Returns when the seat's query next moves, is redrawn or is replaced. */
    public double nextStep(int seat, double after) {
        Askers kind = kindOf(seat);
        double next = Stretch.NEVER;
        if (kind.stepSeconds() < Stretch.NEVER) {
            double step = kind.stepSeconds() / HURRY;
            double phase = kind.stepSeconds() * lot(seat, 1);
            long part = (long) Math.floor((after - phase) / step) + 1;
            while (part % HURRY != 0 && !(kind.place() == Place.CROWD && stadium.isHurrying(phase + part * step))) {
                part++;
            }
            next = phase + part * step;
        }
        double jolted = joltTime(seat, kind.place() == Place.MAP ? Jolt.Kind.REDRAW : Jolt.Kind.MOVE, next);
        return jolted > after ? Math.min(next, jolted) : next;
    }

    /** Whether another asker takes the seat at the step of this time. The stadium's crowd stays to the end. */
    public boolean changesHands(int seat, double time) {
        Askers kind = kindOf(seat);
        long step = Math.round(time / kind.stepSeconds() - lot(seat, 1));
        return kind.shape() instanceof Askers.Nearest
                && kind.place() != Place.CROWD
                && kind.stepSeconds() < Stretch.NEVER
                && (step + seat) % Askers.STEPS_PER_ASKER == 0;
    }

    /** Returns when the load's jolt hits this seat, if it is of this kind and does so, or else the usual time. */
    private double joltTime(int seat, Jolt.Kind kind, double usual) {
        Jolt jolt = traits.jolt;
        boolean hit = jolt != null && jolt.kind() == kind && (kind == Jolt.Kind.REDRAW || lot(seat, 2) < JOLTED_SHARE);
        return jolt != null && hit ? jolt.time() + Math.min(1, plan.seconds() / 2.0) * lot(seat, 3) : usual;
    }

    private double lot(int seat, int which) {
        return Dice.unit(Dice.roll(questions.characterOf(seat), -1), which);
    }

    private static Askers kindAt(List<Askers> kinds, int index) {
        int rest = index;
        int kind = 0;
        while (rest >= kinds.get(kind).count()) {
            rest -= kinds.get(kind++).count();
        }
        return kinds.get(kind);
    }
}
