package io.starling.cluster.ledger.fences;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.Editions;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.wire.FencePage;
import io.starling.cluster.wire.VisitedFence;
import io.starling.cluster.wire.VisitedList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names and channels of the fences that a table's objects are in. Images have them from level 6 on, since a recovery may
 * give the table a catalog that has forgotten them, and each visit must still end on its channel.
 */
final class VisitedFences {
    /** Under a megabyte. */
    private static final int PAGE_FENCES = 2048;

    private List<FencePage> kept = List.of();
    private boolean inCatalog;

    /** Those of the kept whose fences the last leap has deleted or taken to another channel. */
    private @Nullable ListMultimap<Long, VisitedFence> changed;

    /** The table takes a step of level 6 or later, so its catalog covers it. */
    void onStep(boolean leapIsUnjudged) {
        inCatalog = true;
        if (!leapIsUnjudged) {
            keep(List.of());
        }
    }

    /** Whether it knows the names of any fences, or can look them up. */
    boolean hasNames() {
        return inCatalog || !kept.isEmpty();
    }

    /** Comes before the catalog may cease to cover the table. */
    void leaveCatalog(Judge judge, long met) {
        if (inCatalog) {
            keep(pages(judge, met).stream().map(Supplier::get).toList());
            inCatalog = false;
        }
    }

    void keep(List<FencePage> pages) {
        kept = pages.isEmpty()
                ? List.of()
                : pages.stream().filter(page -> !page.getVisited().isEmpty()).toList();
        changed = null;
    }

    /** Takes how many editions all objects have met. */
    List<Supplier<FencePage>> pages(Judge judge, long met) {
        List<Supplier<FencePage>> pages = new ArrayList<>();
        kept.forEach(page -> pages.add(() -> page));
        if (inCatalog) {
            Lists.partition(firstOnEachChannel(judge, met), PAGE_FENCES).forEach(some -> pages.add(() -> encode(some)));
        }
        return pages;
    }

    /** What the fence was after the first count of editions, if it is gone or on another channel after the second. */
    Optional<Edition> former(long fence, long before, Editions editions, long seen) {
        if (changed == null) {
            Set<Long> fences = decoded()
                    .filter(each -> hasChanged(each, editions, seen))
                    .map(VisitedFence::getFence)
                    .collect(Collectors.toSet());
            changed = decoded()
                    .filter(each -> fences.contains(each.getFence()))
                    .collect(ImmutableListMultimap.toImmutableListMultimap(VisitedFence::getFence, each -> each));
        }
        return changed.get(fence).stream()
                .filter(each -> each.getSerial() <= before)
                .max(Comparator.comparingLong(VisitedFence::getSerial))
                .filter(each -> hasChanged(each, editions, seen))
                .map(each -> Edition.withOnly(each.getName(), each.getChannel()));
    }

    private static boolean hasChanged(VisitedFence visited, Editions editions, long seen) {
        Edition now = editions.of(visited.getFence(), seen);
        return now == null || now.shape == null || !now.channel.equals(visited.getChannel());
    }

    private static List<Edition> firstOnEachChannel(Judge judge, long met) {
        List<Edition> firsts = new ArrayList<>();
        for (long fence : judge.visits.fences()) {
            for (Edition each = judge.editions.of(fence, judge.seen), earlier; each != null; each = earlier) {
                earlier = each.serial > met ? each.previous() : null;
                if (each.shape != null
                        && (earlier == null || earlier.shape == null || !earlier.channel.equals(each.channel))) {
                    firsts.add(each);
                }
            }
        }
        return firsts;
    }

    private static FencePage encode(List<Edition> editions) {
        var list = VisitedList.newBuilder();
        editions.forEach(each -> list.addFencesBuilder()
                .setFence(each.fence)
                .setSerial(each.serial)
                .setName(each.name)
                .setChannel(each.channel));
        return FencePage.newBuilder().setVisited(list.build().toByteString()).build();
    }

    private Stream<VisitedFence> decoded() {
        return kept.stream()
                .flatMap(page -> Encodings.parse(VisitedList.parser(), page.getVisited()).getFencesList().stream());
    }
}
