package io.starling.cluster.rescue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.v1.RecoverReply;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Reply;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.LedgerRemains;
import io.starling.cluster.wire.LogRemains;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.NodeRemains;
import io.starling.cluster.wire.RescueAsk;
import io.starling.cluster.wire.RescueAsk.Stage;
import io.starling.cluster.wire.RescueMessage;
import io.starling.cluster.wire.Succession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code recover}. It finds the survivors by asking every node that an answer names. With the operator's
 * word it then takes them through the other stages, each once all have done the last. All stages can be repeated, so a
 * call that fails is simply made again.
 */
final class RescueCall {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(200);

    /** The search for nodes, and their copies' catching up, are over after so many ticks without news. */
    private static final int QUIET_TICKS = 12;

    /** A survivor that is silent for so many has gone too. */
    private static final int SILENT_TICKS = 4 * QUIET_TICKS;

    /** A call waits so long for the survivors to check their events. They go on without it. */
    private static final int CHECKING_TICKS = 300;

    private final Env env;
    private final List<Long> lineage;
    private final String confirmed;
    private final Reply<RecoverReply> reply;
    private final Set<String> asked = new TreeSet<>();
    private final Map<String, NodeRemains> agents = new TreeMap<>();
    private final Map<String, LogRemains> logs = new HashMap<>();
    private final Map<String, LedgerRemains> ledgers = new HashMap<>();
    private final Map<String, Integer> heardTicks = new HashMap<>();

    /** The actors that have answered in this stage. */
    private final Set<Address> answered = new HashSet<>();

    private Stage stage = Stage.LOOK;
    private long question;
    private int ticks;
    private int newsTick;
    private @Nullable Succession succession;
    private boolean checksEvents;
    private boolean over;

    /** @param lineage the ids that the cluster has had, with its present one last */
    RescueCall(Env env, List<Long> lineage, String confirmed, Reply<RecoverReply> reply) {
        this.env = env;
        this.lineage = lineage;
        this.confirmed = confirmed;
        this.reply = reply;
        question = env.random().nextLong();
        asked.add(env.self().node());
    }

    boolean isOver() {
        return over;
    }

    void onAnswer(Address from, RescueMessage answer) {
        String node = from.node();
        if (answer.getQuestion() != question || !asked.contains(node)) {
            return;
        }
        boolean news = answered.add(from);
        if (answer.hasNode()) {
            agents.put(node, answer.getNode());
            heardTicks.put(node, ticks);
        } else if (answer.hasLog()) {
            logs.put(node, answer.getLog());
        } else {
            LedgerRemains before = ledgers.put(node, answer.getLedger());
            news |= stage != Stage.LOOK && before != null && hasMoved(before, answer.getLedger());
        }
        if (stage == Stage.LOOK) {
            Stream.concat(Survey.namedBy(answer.getNode()), Survey.namedBy(answer.getLog()))
                    .forEach(asked::add);
        }
        newsTick = news ? ticks : newsTick;
    }

    /** Events that pass between survivors are not awaited, since the new cluster goes on fetching them. */
    private static boolean hasMoved(LedgerRemains before, LedgerRemains now) {
        return !before.toBuilder()
                .clearEvents()
                .build()
                .equals(now.toBuilder().clearEvents().build());
    }

    void tick() {
        ticks++;
        Optional<String> silent = agents.keySet().stream()
                .filter(node -> ticks - heardTicks.getOrDefault(node, 0) > SILENT_TICKS)
                .findFirst();
        Optional<Survey> survey = survey();
        if (reply.isAbandoned()) {
            over = true;
        } else if (silent.isPresent()) {
            over = true;
            reply.unavailable(silent.get() + " no longer answers.");
        } else if (succession == null && survey.isPresent() && isStageDone(survey.get())) {
            conclude(survey.get());
        }
        if (!over) {
            ask(survey);
            env.schedule(TICK_NANOS, this::tick);
        }
    }

    private Optional<Survey> survey() {
        List<Survivor> survivors = new ArrayList<>();
        agents.forEach((node, agent) -> {
            LogRemains log = logs.get(node);
            LedgerRemains ledger = ledgers.get(node);
            if (log != null && ledger != null) {
                survivors.add(new Survivor(agent, log, ledger));
            }
        });
        return survivors.isEmpty() || survivors.size() < agents.size()
                ? Optional.empty()
                : Optional.of(new Survey(lineage.get(lineage.size() - 1), survivors));
    }

    private boolean isStageDone(Survey survey) {
        boolean allAnswered = agents.keySet().stream()
                .allMatch(node ->
                        Rescue.askedAt(stage).stream().allMatch(slot -> answered.contains(new Address(node, slot))));
        return allAnswered
                && switch (stage) {
                    case LOOK, GATHER -> ticks - newsTick >= QUIET_TICKS;
                    case HOLD, UNRECOGNIZED -> true;
                    case FREEZE ->
                        survey.survivors.stream()
                                .allMatch(node -> node.ledger().getSaved()
                                        && catalogSource(survey, node).isEmpty());
                };
    }

    private void conclude(Survey survey) {
        Optional<String> refusal = stage == Stage.LOOK ? refusal(survey) : Optional.empty();
        Optional<Survivor> unchecked = survey.survivors.stream()
                .max(Comparator.comparingInt(node -> node.ledger().getUncheckedFiles()))
                .filter(node -> node.ledger().getUncheckedFiles() > 0);
        if (stage == Stage.LOOK && refusal.isEmpty() && unchecked.isPresent()) {
            awaitCheck(unchecked.get());
            return;
        }
        over = refusal.isPresent() || confirmed.isEmpty();
        if (over) {
            reply.done(refusal.map(RecoverReply.newBuilder()::setRefusal)
                    .orElseGet(survey::report)
                    .build());
        } else if (Plan.parse(confirmed).survivors() != survey.plan()) {
            onOtherSurvivors(survey);
        } else if (!Plan.of(survey).fulfils(Plan.parse(confirmed))) {
            over = true;
            reply.done(RecoverReply.newBuilder()
                    .setRefusal(
                            "The survivors have less than the plan that was confirmed, so it was not carried out. Run recover without a confirmation for the present one.")
                    .build());
        } else if (stage == Stage.FREEZE) {
            succession = new Successions(survey, env).after(lineage);
        } else {
            stage = Objects.requireNonNull(Stage.forNumber(stage.getNumber() + 1));
            question = env.random().nextLong();
            asked.retainAll(agents.keySet());
            answered.clear();
        }
    }

    /** It is asked for only now, so that a cluster with nothing to recover is spared the reading. */
    private void awaitCheck(Survivor slowest) {
        checksEvents = true;
        over = ticks > CHECKING_TICKS;
        if (over) {
            reply.unavailable(slowest.name() + " is still checking its fence events for damage, with "
                    + slowest.ledger().getUncheckedFiles() + " files left. That goes on, so ask again.");
        }
    }

    /** If the plan is under way, those that are missing may be restarting into the new cluster. */
    private void onOtherSurvivors(Survey survey) {
        over = true;
        String words = "The nodes that answer now are " + String.join(", ", survey.names())
                + ", which is not the plan that was confirmed. Run recover without a confirmation for the present one.";
        if (agents.values().stream()
                .anyMatch(node -> node.getHeld() != 0
                        && node.getHeld() == Plan.parse(confirmed).survivors())) {
            reply.unavailable(words);
        } else {
            reply.done(RecoverReply.newBuilder().setRefusal(words).build());
        }
    }

    private Optional<String> refusal(Survey survey) {
        Optional<Survivor> led =
                survey.survivors.stream().filter(node -> node.agent().getLed()).findFirst();
        List<NodeRecord> nodes =
                agents.values().stream().map(NodeRemains::getNode).toList();
        Optional<NodeRecord> earlier = nodes.stream()
                .filter(node -> node.getNewestLevel() < env.level().onward())
                .findFirst();
        if (led.isPresent()) {
            return Optional.of("The cluster has its majority, says " + led.get().name()
                    + ", so there is nothing to recover. See status, and drain any node that is gone for good.");
        } else if (earlier.isPresent()) {
            return Optional.of("%s runs release %s. Start every survivor on release %s."
                    .formatted(
                            Configuration.name(earlier.get()),
                            earlier.get().getRelease(),
                            env.level().release()));
        } else if (nodes.stream().noneMatch(NodeRecord::getMayVote)
                || nodes.stream().noneMatch(NodeRecord::getMayKeepCopies)) {
            return Optional.of(
                    "One survivor must be allowed to vote, and one to keep copies. Restart some without --roles.");
        } else if (survey.state.configuration().format1().getStep() != 0) {
            return Optional.of("The cluster had not finished converting its data from format 1. Restore a backup.");
        }
        return survey.withLostCatalog()
                .map(node -> "The file ledger/catalog of " + node.name()
                        + " is damaged or behind, and no other survivor knows its spaces and fences. Start another"
                        + " node with its folder, or restore a backup into a new cluster.");
    }

    /** Only the first survivor is offered the succession, so that of two calls at once all take the same. */
    private void ask(Optional<Survey> survey) {
        if (succession != null) {
            Rescue.send(env, asked.iterator().next(), RescueMessage.newBuilder().setSuccession(succession));
        }
        var ask = RescueAsk.newBuilder().setStage(stage).setAsker(env.self().node());
        var message = RescueMessage.newBuilder().setQuestion(question);
        if (stage == Stage.LOOK) {
            asked.forEach(node -> Rescue.send(env, node, message.setAsk(ask.setCheckEvents(checksEvents))));
            return;
        }
        Survey known = survey.orElseThrow();
        for (Survivor node : known.survivors) {
            RescueAsk.Builder own = ask.clone().setPlan(known.plan());
            if (stage == Stage.GATHER && node.hasCopies()) {
                own.addAllSteps(known.stepsFor(node));
                known.holders()
                        .forEach(holder -> own.putShardsByNode(
                                holder.name(),
                                holder.ledger().getCopiesList().stream()
                                        .mapToLong(copy -> Masks.of(copy.getShard()))
                                        .sum()));
            }
            Rescue.send(env, node.name(), message.setAsk(own.setCatalogSource(catalogSource(known, node))));
        }
    }

    private static String catalogSource(Survey survey, Survivor node) {
        return survey.cataloguer()
                .filter(best -> node.hasCopies()
                        && best.ledger().getCatalogStep() > node.ledger().getCatalogStep())
                .map(Survivor::name)
                .orElse("");
    }
}
