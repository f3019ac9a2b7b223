package io.starling.cluster.tickets;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.env.Timer;
import io.starling.cluster.wire.Echo;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.SieveMessage;
import io.starling.cluster.wire.SpaceWord;
import io.starling.cluster.wire.Word;
import io.starling.cluster.wire.WordMessage;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Says a node's word while no beats are known to carry it: to the leader, and without that one's echo to every witness too.
 * It waits for no answer, so a node that hears nobody is still heard.
 *
 * <p>A node that is no gateway speaks only while it has had tickets of late, or is late with its callers' sockets.
 * Among a thousand, some node is always late.
 */
public final class Herald {
    static final long PERIOD_NANOS = MILLISECONDS.toNanos(40);

    /** So the witnesses are told well before {@link Speakers#SILENCE_NANOS} have passed. */
    private static final long ECHO_NANOS = 5 * PERIOD_NANOS / 2;

    /** The time that the intake gets to look at its sockets, if nobody has asked it for long. */
    private static final long LOOK_NANOS = MILLISECONDS.toNanos(2);

    /** What the node knows of its cluster. */
    public interface Audience {
        /** By its view, or by its last one if it has just started. */
        boolean isGateway();

        Optional<String> leader();

        Collection<String> witnesses();

        /** The further nodes that it may reach. Nothing that a witness sends shows that the leader gets the word through it. */
        Collection<String> bystanders();
    }

    private final Env env;
    private final Voice voice;
    private final Audience audience;
    private final Consumer<List<SpaceWord>> unheard;
    private final Timer timer;
    private final Runnable wake;

    private boolean awaited;
    private boolean looking;
    private boolean toldOfSpaces;
    private long echoedNanos;
    /** Since when a node that need not speak has had callers. Its intake has slept until then. */
    private OptionalLong calledNanos = OptionalLong.empty();

    private String contact = "";

    /** @param unheard takes the spaces with overdue writes of which no leader is known to have heard */
    public Herald(Env env, Voice voice, Audience audience, Consumer<List<SpaceWord>> unheard) {
        this.unheard = unheard;
        this.env = env;
        this.voice = voice;
        this.audience = audience;
        timer = new Timer(env, this::tick);
        wake = () -> env.execute(this::review);
        echoedNanos = env.nanos() - ECHO_NANOS;
        voice.whenCalled(wake);
        voice.whenAllFound(() -> env.execute(() -> timer.setBy(env.nanos())));
        wake.run();
    }

    /** What the audience says may have changed. */
    public void review() {
        if (!timer.isSet()) {
            timer.setAt(env.nanos());
        }
    }

    public void onPoll(String leader, long time) {
        voice.clock.onTold(time, env.nanos());
        contact = voice.echoedUntilNanos() - env.nanos() > 0 ? leader : contact;
        review();
    }

    public void onEcho(Address from, Echo echo) {
        if (echo.getIncarnation() == env.incarnation() && !from.equals(env.self())) {
            voice.clock.onTold(echo.getTime(), env.nanos());
            contact = from.node();
            if (from.slot() == Address.SEQUENCER && echo.getSaidNanos() - echoedNanos > 0) {
                echoedNanos = echo.getSaidNanos();
                voice.onHeard(echoedNanos);
            }
        }
    }

    /** Has the node that answered last put the sieve's question to the copies. */
    public void ask(SieveMessage question) {
        if (!contact.isEmpty()) {
            env.send(
                    new Address(contact, Address.AGENT),
                    Envelope.newBuilder()
                            .setSieve(question.toBuilder().setAsker(env.self().node()))
                            .build());
        }
    }

    private void tick() {
        long now = env.nanos();
        if (!audience.isGateway() && voice.book.sleeps(wake)) {
            watchIntake(now);
            return;
        }
        awaited = true;
        if (voice.echoedUntilNanos() - now > 0) {
            unheard.accept(List.of());
            timer.setAt(voice.echoedUntilNanos());
            return;
        }
        long handedNanos = voice.intake().handedNanos();
        if (!awaitsLook(handedNanos, now)) {
            say(voice.word(handedNanos));
        }
    }

    private void watchIntake(long nowNanos) {
        long handedNanos = nowNanos;
        if (voice.intake().hasCallers()) {
            long sinceNanos = calledNanos.orElse(nowNanos);
            calledNanos = OptionalLong.of(sinceNanos);
            handedNanos = sinceNanos + Math.max(0, voice.intake().handedNanos() - sinceNanos);
            if (awaitsLook(handedNanos, nowNanos)) {
                return;
            }
        } else {
            calledNanos = OptionalLong.empty();
        }
        boolean late = nowNanos - handedNanos > Freshness.GRACE_NANOS / 2;
        if (late || awaited) {
            say(voice.word(handedNanos).toBuilder().setLast(!late).build());
        }
        awaited = late;
    }

    /** Sets the timer either way. */
    private boolean awaitsLook(long handedNanos, long nowNanos) {
        looking = !looking && nowNanos - handedNanos > ECHO_NANOS;
        timer.setAt(nowNanos + (looking ? LOOK_NANOS : PERIOD_NANOS));
        return looking;
    }

    private void say(Word word) {
        var message = WordMessage.newBuilder().addWords(word);
        audience.leader().ifPresent(node -> Witness.send(env, new Address(node, Address.SEQUENCER), message));
        if (env.nanos() - echoedNanos >= ECHO_NANOS) {
            Set<String> hearers = new LinkedHashSet<>(audience.witnesses());
            if (word.getSpacesCount() > 0 || toldOfSpaces) {
                hearers.addAll(audience.bystanders());
            }
            toldOfSpaces = word.getSpacesCount() > 0;
            hearers.forEach(node -> Witness.send(env, new Address(node, Address.AGENT), message));
            if (Speakers.isOverdue(word)) {
                warnGateways(env);
            }
            unheard.accept(word.getSpacesList().stream()
                    .filter(space -> space.getAgeNanos() >= Freshness.GRACE_NANOS)
                    .toList());
        } else {
            unheard.accept(List.of());
        }
    }

    /** This node has an overdue write, and there may be no leader to say so. */
    public static void warnGateways(Env env) {
        env.send(
                new Address(env.self().node(), Address.QUERIES),
                Envelope.newBuilder()
                        .setSieve(SieveMessage.getDefaultInstance())
                        .build());
    }
}
