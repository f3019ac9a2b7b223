package io.starling.cluster.tickets;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.tickets.TicketBook.Question;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.MissingWrite;
import io.starling.cluster.wire.SieveMessage;
import io.starling.cluster.wire.SieveQuestion;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;

/**
 * Asks the copies about failed writes, and closes the tickets of those that a retry has applied elsewhere. That is all that
 * rests on it: while it is slow or cut off, results are stale.
 */
public final class Sieve {
    public static final long TICK_NANOS = MILLISECONDS.toNanos(20);

    private static final int MOST_ASKED_BYTES = 128 << 10;

    /** It may ask as much more as it has found in this tick, up to this. A narrow link thus gets hardly more. */
    private static final int MOST_EARNED_BYTES = 3 * MOST_ASKED_BYTES;

    /** While nothing is found the ledger may be overloaded, so it is asked again about only so many in a tick. */
    private static final int PROBES = 8;

    /** So asking speeds up only while most are found, and costs about as much as the refused writes did. */
    private static final int ASKS_PER_FIND = 2;

    /** Beside its finds, it earns so many messages in a tick, however many nodes there are. Questions gather meanwhile. */
    private static final int MESSAGES_PER_TICK = 5;

    private static final int MOST_SAVED_MESSAGES = 64;
    private static final int FINDS_PER_MESSAGE = 32;
    private static final int MOST_GATHERED_QUESTIONS = 32_768;

    /** Each space has its own, so that writes which stay missing in one hold up no other. */
    private static final class Window {
        final String space;

        /** Those whose last question had had time for its answer at the last tick, oldest first. */
        final ArrayDeque<Asked> overdue = new ArrayDeque<>();

        int bytes;
        int earnedBytes;

        Window(String space) {
            this.space = space;
        }

        void onTick() {
            overdue.clear();
            earnedBytes = 0;
        }

        void onFound(FailedRow write) {
            earnedBytes = Math.min(MOST_EARNED_BYTES, earnedBytes + write.row().size());
        }
    }

    private static final class Asked {
        final long token;
        final Question question;
        final Window window;
        long askedNanos;
        long answeredNanos;

        Asked(long token, Question question, Window window, long nowNanos) {
            this.token = token;
            this.question = question;
            this.window = window;
            askedNanos = nowNanos;
            answeredNanos = nowNanos;
        }
    }

    private final Env env;
    private final Voice voice;
    private final IntFunction<List<String>> copies;
    private final IntSupplier growthLimit;

    /** It has a witness ask, for a node that reaches no copy. */
    private final Address agent;

    private final Map<String, Window> windows = new TreeMap<>();
    private final Map<Long, Asked> asked = new LinkedHashMap<>();

    private final SieveWays choice;
    private final Map<Address, SieveMessage.Builder> questions = new LinkedHashMap<>();
    /** Questions that are put once, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Question> singles = new Long2ObjectLinkedOpenHashMap<>();

    private Consumer<Question> onFound = question -> {};
    private double messages = MOST_SAVED_MESSAGES;
    private long lastToken;

    /** @param copies gives the nodes that keep a shard */
    public Sieve(Env env, Voice voice, IntFunction<List<String>> copies, IntSupplier growthLimit) {
        this.env = env;
        this.voice = voice;
        this.copies = copies;
        this.growthLimit = growthLimit;
        agent = new Address(env.self().node(), Address.AGENT);
        choice = new SieveWays(agent);
        lastToken = env.incarnation();
    }

    /** Takes what hears of each write that the ledger has. */
    void whenFound(Consumer<Question> listener) {
        onFound = listener;
    }

    /** Puts a question out of turn, with the next tick. Each attempt goes to another copy. */
    void askOnce(String space, Question question, int attempt) {
        List<Address> ways = waysFor(question);
        singles.put(++lastToken, question);
        if (singles.size() > MOST_GATHERED_QUESTIONS) {
            singles.removeFirst();
        }
        ask(attempt == 0 ? best(ways) : ways.get(attempt % Math.max(1, ways.size() - 1)), lastToken, space, question);
    }

    public void tick() {
        long now = env.nanos();
        earn(MESSAGES_PER_TICK);
        List<String> spaces = voice.book.spacesWithFailures();
        windows.keySet().retainAll(Set.copyOf(spaces));
        if (spaces.isEmpty()) {
            singles.clear();
            questions.clear();
        }
        spaces.forEach(space -> windows.computeIfAbsent(space, Window::new).onTick());
        List<Asked> all = new ArrayList<>(asked.values());
        all.sort(Comparator.comparing(each -> each.question.ticket(), TicketBook.OLDEST_FIRST));
        for (Asked each : all) {
            if (each.question.ticket().isClosed()) {
                forget(each);
            } else if (now - each.askedNanos >= TICK_NANOS) {
                each.window.overdue.add(each);
            }
        }
        for (Window window : windows.values()) {
            if (isWorthAsking(window)) {
                if (voice.book.isStaleForNow(window.space)) {
                    takeOverdue(window, 1).forEach(each -> probe(each, List.of(best(waysFor(each.question)))));
                } else {
                    takeOverdue(window, Math.max(1, PROBES / windows.size())).forEach(this::probe);
                }
                askAboutMore(window);
            }
        }
        flush();
    }

    /** Returns whether a ticket has closed. */
    public boolean onFindings(Address from, SieveMessage findings) {
        Address way = from.slot() == Address.LEDGER ? from : agent;
        choice.onAnswer(way);
        for (MissingWrite missing : findings.getMissingList()) {
            singles.remove(missing.getToken());
            Asked each = asked.get(missing.getToken());
            if (each != null && !from.node().equals(agent.node())) { // The node's own copy may be cut off with it.
                each.answeredNanos = env.nanos();
            }
        }
        boolean closed = false;
        Map<Window, Integer> counts = new LinkedHashMap<>();
        for (long token : findings.getFoundList()) {
            Asked each = asked.get(token);
            Question question = each == null ? singles.remove(token) : each.question;
            if (each != null) {
                forget(each);
                each.window.onFound(each.question.write());
                counts.merge(each.window, ASKS_PER_FIND, Integer::sum);
            }
            if (question != null) {
                voice.book.onFound(question);
                onFound.accept(question);
                closed |= question.ticket().isClosed();
                earn(1.0 / FINDS_PER_MESSAGE);
                choice.onFind(way);
            }
        }
        counts.forEach((window, count) -> {
            if (isWorthAsking(window)) {
                takeOverdue(window, count).forEach(this::askTheBest);
                askAboutMore(window);
            }
        });
        flush();
        if (closed && voice.book.spacesWithFailures().isEmpty()) {
            voice.onAllFound();
        }
        return closed;
    }

    /** Sends a question, unless the link is full. */
    static void put(Env env, Address to, SieveMessage.Builder question) {
        if (env.hasRoom(to, Traffic.LIVE)) {
            env.send(to, Envelope.newBuilder().setSieve(question).build());
        }
    }

    /** No answer matters while the space stays stale anyway, and the writes need what a check would take. */
    private boolean isWorthAsking(Window window) {
        return voice.clock.micros(env.nanos()) != 0 && !voice.book.isStaleAnyway(window.space);
    }

    private void forget(Asked each) {
        asked.remove(each.token);
        each.window.bytes -= each.question.write().row().size();
    }

    private List<Asked> takeOverdue(Window window, int most) {
        List<Asked> taken = new ArrayList<>();
        while (taken.size() < most && !window.overdue.isEmpty()) {
            Asked each = window.overdue.remove();
            if (asked.containsKey(each.token)) {
                taken.add(each);
            }
        }
        return taken;
    }

    private void askAboutMore(Window window) {
        while (window.bytes <= (MOST_ASKED_BYTES + window.earnedBytes) / Math.max(1, windows.size())) {
            Question question = voice.book.nextQuestion(window.space);
            if (question == null) {
                return;
            }
            var next = new Asked(++lastToken, question, window, env.nanos());
            asked.put(next.token, next);
            window.bytes += question.write().row().size();
            askTheBest(next);
        }
    }

    /** Asks all copies, so that one which is lost or behind costs no time. */
    private void probe(Asked about) {
        boolean isUnanswered = env.nanos() - about.answeredNanos >= SieveWays.SILENT_NANOS;
        probe(
                about,
                waysFor(about.question).stream()
                        .filter(way -> isUnanswered || !way.equals(agent))
                        .toList());
    }

    private void probe(Asked about, List<Address> ways) {
        ways.stream().filter(way -> choice.isFree(way, env.nanos())).forEach(way -> ask(way, about));
    }

    private void askTheBest(Asked about) {
        ask(best(waysFor(about.question)), about);
    }

    private Address best(List<Address> ways) {
        return choice.best(ways, env.nanos());
    }

    private List<Address> waysFor(Question question) {
        List<Address> ways = new ArrayList<>();
        copies.apply(question.write().shard()).forEach(node -> ways.add(new Address(node, Address.LEDGER)));
        ways.add(agent);
        return ways;
    }

    private void ask(Address way, Asked about) {
        about.askedNanos = env.nanos();
        ask(way, about.token, about.window.space, about.question);
    }

    private void ask(Address way, long token, String space, Question question) {
        SieveMessage.Builder gathered = questions.computeIfAbsent(
                way, unused -> SieveMessage.newBuilder().setGrowthLimit(growthLimit.getAsInt()));
        if (gathered.getQuestionsCount() < MOST_GATHERED_QUESTIONS) {
            gathered.addQuestions(SieveQuestion.newBuilder()
                    .setToken(token)
                    .setShard(question.write().shard())
                    .setRow(question.write().row())
                    .setSpace(space)
                    .setTried(voice.clock.micros(question.ticket().triedNanos)));
        }
    }

    private void earn(double more) {
        messages = Math.min(MOST_SAVED_MESSAGES, messages + more);
    }

    /** Sends those that have waited longest. */
    private void flush() {
        for (var each = questions.entrySet().iterator(); each.hasNext() && messages >= 1; messages--) {
            Map.Entry<Address, SieveMessage.Builder> first = each.next();
            put(env, first.getKey(), first.getValue());
            choice.onAsked(first.getKey(), env.nanos());
            each.remove();
        }
    }
}
