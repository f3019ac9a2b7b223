package io.starling.cluster.manager;

import io.starling.api.v1.FenceStatus;
import io.starling.api.v1.ForwarderStatus;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.wire.FenceReport;
import io.starling.cluster.wire.ForwarderCursor;
import io.starling.cluster.wire.LedgerReport;
import io.starling.model.BadInput;
import io.starling.model.SpacePrefix;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the ledger nodes' reports say of fences, their events and the forwarders. */
final class FenceSummary {
    private final List<FenceReport> reports;
    private final long snapshot;

    FenceSummary(Roll roll, long snapshot, long nowNanos) {
        this.snapshot = snapshot;
        reports = roll.answering(nowNanos).stream()
                .map(contact -> contact.beat().getLedger())
                .filter(ledger -> ledger.getCopiesCount() > 0)
                .sorted(Comparator.comparingLong(ledger -> -ledger.getCopies(0).getStep()))
                .map(LedgerReport::getFences)
                .toList();
    }

    FenceStatus status() {
        var status = FenceStatus.newBuilder()
                .setFences(newest().getFences())
                .setEventBytes(reports.stream()
                        .mapToLong(FenceReport::getEventBytes)
                        .max()
                        .orElse(0));
        forwarders()
                .forEach(forwarder -> status.addForwarders(ForwarderStatus.newBuilder()
                        .setName(forwarder.getName())
                        .setChannel(forwarder.getChannel())
                        .setSpace(newest().getSpacesOrDefault(SpacePrefix.spaceOf(forwarder.getName()), ""))
                        .setBehindMs(behindMicros(forwarder) / 1000)));
        return status.build();
    }

    List<String> problems() {
        return Stream.concat(lostEvents().stream(), lateForwarders().stream()).toList();
    }

    private Optional<String> lostEvents() {
        return reports.stream()
                .map(FenceReport::getLostThrough)
                .filter(through -> through != 0)
                .max(Comparator.naturalOrder())
                .map(through -> "Some fence events up to " + Instant.ofEpochMilli(through / 1000)
                        + " are on no member's disk. Their readers get 410, with a cursor that goes on without them.");
    }

    private List<String> lateForwarders() {
        long keptMicros = reports.stream().mapToLong(this::keptMicros).min().orElse(Long.MAX_VALUE);
        return forwarders().stream()
                .filter(forwarder -> behindMicros(forwarder) > keptMicros / 2)
                .map(forwarder -> SpacePrefix.line(SpacePrefix.spaceOf(forwarder.getName()), "The forwarder ")
                        + BadInput.quote(SpacePrefix.plain(forwarder.getName())) + " is "
                        + behindMicros(forwarder) / 1_000_000 + " s behind, and events are kept for about "
                        + keptMicros / 1_000_000 + " s. Run it, or retire it with `starling forward --retire`.")
                .toList();
    }

    private FenceReport newest() {
        return reports.isEmpty() ? FenceReport.getDefaultInstance() : reports.get(0);
    }

    private List<ForwarderCursor> forwarders() {
        return newest().getForwardersList().stream()
                .filter(each -> !each.getRetired())
                .toList();
    }

    /** One that has delivered nothing is as far behind as the oldest event. */
    private long behindMicros(ForwarderCursor forwarder) {
        long place = forwarder.getSnapshot() != 0 ? forwarder.getSnapshot() : newest().getOldestEvent();
        return place == 0 ? 0 : Math.max(0, snapshot - place);
    }

    /** For how long a node keeps events, if they go on coming as they have. A first burst says little of that. */
    private long keptMicros(FenceReport node) {
        long byAge = node.getRetentionMicros() == 0 ? Long.MAX_VALUE : node.getRetentionMicros();
        if (node.getOldestEvent() == 0 || node.getEventBytes() <= node.getMostEventBytes() / 4) {
            return byAge;
        }
        return Math.min(byAge, (long)
                ((double) (snapshot - node.getOldestEvent()) * node.getMostEventBytes() / node.getEventBytes()));
    }
}
