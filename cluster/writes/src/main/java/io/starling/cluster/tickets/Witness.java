package io.starling.cluster.tickets;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Echo;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.SieveMessage;
import io.starling.cluster.wire.SieveQuestion;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.Word;
import io.starling.cluster.wire.WordMessage;
import java.util.Map;
import java.util.TreeMap;

/** Passes on what goes between the cluster and a node that reaches only some of it. Every node has one. */
public final class Witness {
    /** So the leader hears each witness only so often, however many nodes speak. */
    private static final long GATHER_NANOS = Herald.PERIOD_NANOS / 4;

    private final Env env;
    private final Herald.Audience audience;
    private final Timer timer;
    private final Map<String, Word> gathered = new TreeMap<>();
    private long passedNanos;

    public Witness(Env env, Herald.Audience audience) {
        this.env = env;
        this.audience = audience;
        timer = new Timer(env, this::passOn);
        passedNanos = env.nanos();
    }

    /** Takes the snapshot time, or an earlier one, for its answer. */
    public void onWord(Address from, Word word, long time) {
        gathered.put(word.getNode(), word);
        timer.setBy(passedNanos + GATHER_NANOS);
        echo(env, from, word, time);
    }

    /** Takes another node's questions to the copies, and takes it their findings or the news of its seal. */
    public void onSieve(SieveMessage message, View view) {
        Map<String, SieveMessage.Builder> questions = new TreeMap<>();
        for (SieveQuestion asked : message.getQuestionsList()) {
            if (asked.getShard() < view.getShardsCount()) {
                for (String node : view.getShards(asked.getShard()).getReplicasList()) {
                    questions
                            .computeIfAbsent(node, copy -> message.toBuilder().clearQuestions())
                            .addQuestions(asked);
                }
            }
        }
        questions.forEach((node, question) -> Sieve.put(env, new Address(node, Address.LEDGER), question));
        if (message.getQuestionsCount() == 0) {
            env.send(
                    new Address(message.getAsker(), Address.WRITES),
                    Envelope.newBuilder().setSieve(message).build());
        }
    }

    /** Answers a word that has come straight from its node. */
    public static void echo(Env env, Address from, Word word, long time) {
        if (from.node().equals(word.getNode())) {
            var echo = Echo.newBuilder()
                    .setIncarnation(word.getIncarnation())
                    .setSaidNanos(word.getSaidNanos())
                    .setTime(time);
            send(env, from, WordMessage.newBuilder().setEcho(echo));
        }
    }

    static void send(Env env, Address to, WordMessage.Builder message) {
        env.send(to, Envelope.newBuilder().setWords(message).build(), Traffic.URGENT);
    }

    /** This node may be the next leader. */
    private void passOn() {
        String self = env.self().node();
        var message = WordMessage.newBuilder().addAllWords(gathered.values());
        send(env, new Address(self, Address.SEQUENCER), message);
        audience.leader()
                .filter(node -> !node.equals(self))
                .ifPresent(node -> send(env, new Address(node, Address.SEQUENCER), message));
        gathered.clear();
        passedNanos = env.nanos();
    }
}
