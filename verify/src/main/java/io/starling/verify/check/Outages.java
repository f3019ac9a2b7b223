package io.starling.verify.check;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import io.starling.verify.check.Spells.Spell;
import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What faults cost in time, at each gateway and through the Java client, and whether cut-off gateways refused. */
final class Outages {
    private static final long REFUSE_WITHIN_MICROS = 1_000_000;
    private static final long SHORTEST_SHOWN_MICROS = 250_000;
    private static final int SPELLS_SHOWN = 30;
    private static final String ROW = "%-28s %8s %9s %11s %12s %13s %10s";
    private static final Set<Outcome> SETTLED =
            Set.of(Outcome.APPLIED, Outcome.DUPLICATE, Outcome.SUPERSEDED, Outcome.CONFLICT);

    private final Findings findings;
    private final List<Fault> faults;
    private final Map<String, Spells> byGatewayAndService = new TreeMap<>();
    private final Map<String, Spells> staleByQuery = new TreeMap<>();
    private final Spells shortOfCopies = new Spells();
    private final List<Spell> writeWaits = new ArrayList<>();
    private final List<Spell> ackGaps = new ArrayList<>();
    private final List<Spell> stalls = new ArrayList<>();
    private long startMillis;
    private long lastAck = -1;
    private boolean settling;
    private int mostCopies;

    Outages(Findings findings, List<Fault> faults) {
        this.findings = findings;
        this.faults = faults;
    }

    void accept(Event event) {
        switch (event.kind()) {
            case START -> startMillis = Long.parseLong(event.note());
            case WRITE -> onWrite(event);
            case QUERY, GET -> probe(event, "no answers", event.succeeded());
            case READY -> probe(event, "not ready", event.succeeded());
            case SAMPLE, GLANCE -> {
                Answer answer = event.reply(Answer.parser());
                // The wait for a first result is not a stale spell.
                if (answer.getSnapshot() != 0) {
                    staleByQuery
                            .computeIfAbsent(event.note(), name -> new Spells())
                            .probe(event.sent(), !answer.getStale());
                }
            }
            case COPIES -> {
                int copies = Integer.parseInt(event.note());
                mostCopies = Math.min(3, Math.max(mostCopies, copies));
                shortOfCopies.probe(event.got(), copies >= mostCopies);
            }
            case STALL -> stalls.add(new Spell(event.sent(), event.got()));
            case SETTLE -> {
                onAck(event.got());
                settling = true;
            }
            default -> {}
        }
    }

    void onProgress(Event event, long madeAfterMicros, boolean fresh) {
        probe(event, madeAfterMicros, "marked stale", fresh);
    }

    List<String> describe() {
        List<String> lines = new ArrayList<>();
        byGatewayAndService.forEach((name, probes) -> addLongSpells(lines, name, probes));
        addLongSpells(lines, "client's query of the fleet stale", staleByQuery.getOrDefault("fleet", new Spells()));
        lines.add(String.format(
                Locale.ROOT,
                ROW,
                "Longest, in ms",
                "at (s)",
                "stale",
                "ack gap",
                "write wait",
                "copies short",
                "own stall"));
        for (int i = 0; i < faults.size(); i++) {
            long until = i + 1 < faults.size() ? micros(faults.get(i + 1).startMillis()) : Long.MAX_VALUE;
            lines.add(row(faults.get(i).name(), micros(faults.get(i).startMillis()), until));
        }
        lines.add(row("whole run", 0, Long.MAX_VALUE));
        return lines;
    }

    private static void addLongSpells(List<String> lines, String name, Spells probes) {
        List<Spell> spells = probes.list().stream()
                .filter(spell -> spell.to() - spell.from() >= SHORTEST_SHOWN_MICROS)
                .toList();
        if (!spells.isEmpty()) {
            lines.add(name + " (s): " + spells.subList(0, Math.min(spells.size(), SPELLS_SHOWN))
                    + (spells.size() > SPELLS_SHOWN ? " and " + (spells.size() - SPELLS_SHOWN) + " more" : ""));
        }
    }

    private String row(String name, long from, long to) {
        List<Spell> stale = staleByQuery.values().stream()
                .flatMap(spells -> spells.list().stream())
                .toList();
        return String.format(
                Locale.ROOT,
                ROW,
                name,
                String.format(Locale.ROOT, "%.2f", from / 1e6),
                Spells.longestMillis(stale, from, to),
                Spells.longestMillis(ackGaps, from, to),
                Spells.longestMillis(writeWaits, from, to),
                Spells.longestMillis(shortOfCopies.list(), from, to),
                Spells.longestMillis(stalls, from, to));
    }

    private void onWrite(Event event) {
        boolean settled =
                event.reply(WriteReply.parser()).getOutcomesList().stream().anyMatch(SETTLED::contains);
        probe(event, "no acks", settled);
        if (event.source().equals(Event.CLIENT)) {
            writeWaits.add(new Spell(event.sent(), event.got()));
            if (settled) {
                onAck(event.got());
            }
        }
    }

    private void onAck(long time) {
        if (lastAck >= 0 && !settling) {
            ackGaps.add(new Spell(lastAck, time));
        }
        lastAck = time;
    }

    private void probe(Event event, String service, boolean served) {
        probe(event, event.sent(), service, served);
    }

    private void probe(Event event, long madeAfterMicros, String service, boolean served) {
        if (event.source().equals(Event.CLIENT)) {
            return;
        }
        byGatewayAndService
                .computeIfAbsent(event.source() + " " + service, name -> new Spells())
                .probe(event.sent(), served);
        for (Fault fault : faults) {
            if (fault.cutOff().contains(event.source().replace(Event.WEB_SOCKET, ""))
                    && !fault.isPause()
                    && madeAfterMicros > micros(fault.startMillis()) + REFUSE_WITHIN_MICROS
                    && event.got() < micros(fault.endMillis())) {
                findings.count("exchanges with cut-off gateways");
                if (served) {
                    findings.add(Violation.MINORITY_ANSWERED, event, () -> "during " + fault);
                }
            }
        }
    }

    private long micros(long wallMillis) {
        return (wallMillis - startMillis) * 1000;
    }
}
