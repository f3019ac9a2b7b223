package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.timeline.Reported;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Tells how far a plan's parts have come together. A plan may ask at every cut while it waits, so one with several parts
 * keeps a list of their hosts, and their rows need not be read.
 */
final class PartSnapshots {
    private final PartTable table;
    private final List<HostLink> found = new ArrayList<>();

    PartSnapshots(PartTable table) {
        this.table = table;
    }

    boolean isWhole(Plan plan) {
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            if (!table.isWhole(part)) {
                return false;
            }
        }
        return true;
    }

    /** The oldest snapshot from this one on that all its hosts have reported, or 0. */
    long commonFrom(Plan plan, long snapshot) {
        HostLink[] hosts = hosts(plan);
        int count = hosts.length + (plan.voucher() == null ? 0 : 1);
        long common = snapshot;
        for (int agreed = 0, i = 0; agreed < count && common != 0; i = i + 1 == count ? 0 : i + 1) {
            long reported = reported(plan, hosts, i).from(common);
            agreed = reported == common ? agreed + 1 : 1;
            common = reported;
        }
        return common;
    }

    /** The newest snapshot below this one at which a live plan's reader is exact, given all changes before it. */
    long exactBefore(Plan plan, long snapshot) {
        HostLink[] hosts = hosts(plan);
        int count = hosts.length + (plan.voucher() == null ? 0 : 1);
        long common = snapshot - 1;
        for (int agreed = 0, i = 0; agreed < count && common > plan.exactAt; i = (i + 1) % count) {
            long reported = reported(plan, hosts, i).before(common + 1);
            agreed = reported == common ? agreed + 1 : 1;
            common = reported;
        }
        return Math.max(common, plan.exactAt);
    }

    /** The one that has come least far. It has an installed part. */
    HostLink lastHost(Plan plan) {
        HostLink[] hosts = hosts(plan);
        HostLink last = hosts[0];
        for (HostLink host : hosts) {
            last = host.reported.newest() < last.reported.newest() ? host : last;
        }
        return last;
    }

    /** The number of that host, or of its scout if that has come even less far. */
    int lastNumber(Plan plan) {
        HostLink host = lastHost(plan);
        Scout scout = plan.scout;
        return scout != null && scout.vouched.newest() < host.reported.newest() ? scout.number : host.number;
    }

    /** One of its parts on the last host, or any if none is installed. */
    int lastPart(Plan plan) {
        int part = plan.firstPart;
        while (hosts(plan).length > 0 && !table.route(part).link.equals(lastHost(plan))) {
            part = table.next(part);
        }
        return part;
    }

    /** The hosts of its installed parts, each once. */
    HostLink[] hosts(Plan plan) {
        if (plan.parts == 1 && table.isInstalled(plan.firstPart)) {
            return table.route(plan.firstPart).link.alone;
        }
        if (plan.hostsChanged) {
            plan.hostsChanged = false;
            found.clear();
            for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
                if (table.isInstalled(part) && !found.contains(table.route(part).link)) {
                    found.add(table.route(part).link);
                }
            }
            if (!found.equals(Arrays.asList(plan.hosts))) {
                plan.hosts = found.toArray(Plan.NO_HOSTS);
            }
        }
        return plan.hosts;
    }

    /** Its voucher follows its hosts. */
    private static Reported reported(Plan plan, HostLink[] hosts, int index) {
        return index < hosts.length ? hosts[index].reported : Objects.requireNonNull(plan.voucher());
    }
}
