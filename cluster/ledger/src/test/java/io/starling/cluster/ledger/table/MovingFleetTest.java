package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import io.starling.cluster.ledger.table.BackedUpTable.Backup;
import io.starling.model.FenceRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A fleet moves between two clusters by backups, and either may get any backup at any time. The model is the fleet's own history: a cluster must
 * show the latest state of it that it has been given, but for what a restore has named.
 */
class MovingFleetTest {
    private static final int SEEDS = Integer.getInteger("fleet.seeds", 150);
    private static final List<String> IDS =
            IntStream.range(0, 8).mapToObj(id -> "car-" + id).toList();

    /** Without stray writes, a cluster can prove that the fleet has left it. */
    @ParameterizedTest(name = "stray writes at the idle cluster: {0}, during restores too: {1}, reports expire: {2}")
    @CsvSource({"false, false, false", "true, false, false", "false, false, true", "true, true, true"})
    void eachDifferenceIsAbsentOrNamed(boolean strays, boolean meddles, boolean expires) {
        int spoilt = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            spoilt += new History(new BackedUpTable(), seed, strays, meddles, expires).run();
        }
        assertThat(spoilt)
                .as("ids that were left to the operator")
                .isLessThan(meddles ? SEEDS * IDS.size() * 3 / 4 : strays ? SEEDS * IDS.size() / 2 : 1);
    }

    @Test
    void soItIsIfVisitsTakeFurtherWrites() {
        for (int seed = 0; seed < SEEDS / 3; seed++) {
            var first = new BackedUpTable(RestoredInPartsTest::afterAnEmptyPart);
            assertThat(new History(first, seed, false, false, true).run()).isZero();
        }
    }

    private static final class History {
        private final Random random;
        private final int seed;
        private final boolean strays;
        private final boolean meddles;
        private final boolean expires;
        private final List<Backup> backups = new ArrayList<>();
        private final Map<String, Long> seqs = new HashMap<>();
        private final List<String> log = new ArrayList<>();

        /** The ids that a restore has named, and that did differ. */
        private final Set<String> spoilt = new HashSet<>();

        private BackedUpTable active;
        private BackedUpTable idle;

        /** The index of the newest backup whose state the idle cluster has. */
        private int idleHas = -1;

        private int fenceVersion;

        History(BackedUpTable first, int seed, boolean strays, boolean meddles, boolean expires) {
            active = first;
            idle = new BackedUpTable(first);
            random = new Random(seed);
            this.seed = seed;
            this.strays = strays;
            this.meddles = meddles;
            this.expires = expires;
        }

        int run() {
            for (int day = 0; day < 8; day++) {
                live();
                backups.add(active.backup());
                log.add("backup " + day);
                if (strays && random.nextBoolean()) {
                    stray();
                }
                for (int i = random.nextInt(3); i > 0; i--) {
                    restore(random.nextInt(3) == 0 ? active : idle, random.nextInt(backups.size()));
                }
                if (random.nextBoolean()) {
                    restore(idle, day);
                    BackedUpTable left = active;
                    active = idle;
                    idle = left;
                    log.add("move");
                }
            }
            return spoilt.size();
        }

        private void restore(BackedUpTable target, int index) {
            idleHas = target == idle ? Math.max(idleHas, index) : idleHas;
            Backup truth = target == active ? active.backup() : backups.get(idleHas);
            log.add("restore " + index + (target == active ? " here" : " there"));
            List<StoredObject> before = target.objects();
            target.steps.events.clear();

            assertThat(target.restoreFences(backups.get(index))).isEmpty();
            if (meddles) {
                String id = either(IDS);
                write(target, id, keyed("add:'washed'}"));
                write(target, id, keyed("drop:'washed'}"));
            }
            if (random.nextInt(3) == 0) {
                log.add("whose replies are lost");
                target.restore(backups.get(index));
            }
            Set<String> named = target.restore(backups.get(index));
            target.write();

            assertThat(target.fences()).containsExactlyInAnyOrderElementsOf(truth.fences());
            for (String id : IDS) {
                StoredObject saved = find(truth.objects(), id);
                StoredObject held = find(target.objects(), id);
                if (strays && named.contains(id) && !shown(held).equals(shown(saved))) {
                    spoilt.add(id);
                } else if (!spoilt.contains(id)) {
                    assertThat(shown(held)).as(() -> story(id)).isEqualTo(shown(saved));
                    checkEvents(target, id, visits(find(before, id)), visits(saved));
                }
            }
        }

        /** A restore begins only the visits that the fleet has, and ends only those that it has not. */
        private void checkEvents(BackedUpTable target, String id, Map<String, Long> had, Map<String, Long> has) {
            for (FenceEvent event : target.steps.events) {
                String fence = event.getFence();
                if (event.getId().equals(id)) {
                    assertThat(
                                    event.getKind() == FenceEvent.Kind.ENTER
                                            ? has.containsKey(fence)
                                            : had.containsKey(fence)
                                                    && !had.get(fence).equals(has.get(fence)))
                            .as(() -> event.getKind() + " of " + fence + " by " + story(id))
                            .isTrue();
                }
            }
        }

        private String story(String id) {
            return id + " of seed " + seed + ":\n"
                    + String.join(
                            "\n",
                            log.stream()
                                    .filter(line -> line.contains(id) || !line.contains("car-"))
                                    .toList());
        }

        private static StoredObject find(List<StoredObject> objects, String id) {
            return objects.stream()
                    .filter(object -> object.getId().equals(id))
                    .findAny()
                    .orElse(StoredObject.getDefaultInstance());
        }

        /** What callers see of it now. */
        private String shown(StoredObject object) {
            Map<String, Object> marks = new TreeMap<>();
            object.getMarksList().stream()
                    .filter(name -> object.getMarkExpiresOrDefault(name, Long.MAX_VALUE) > active.now())
                    .forEach(name -> marks.put(name, object.getMarkHoldersOrDefault(name, "")));
            object.getMarkFieldsList().forEach(field -> marks.put(field.getName(), field.getValue()));
            return !object.getPlaced() || (object.getExpires() != 0 && object.getVisitsCount() == 0)
                    ? marks.toString()
                    : "%s seq %d at %d %s %s in %s"
                            .formatted(
                                    marks,
                                    object.getSeq(),
                                    object.getLonE7(),
                                    object.getTagsList(),
                                    object.getFields().getValuesMap(),
                                    visits(object));
        }

        private static Map<String, Long> visits(StoredObject object) {
            Map<String, Long> entered = new TreeMap<>();
            for (StoredVisit visit : object.getVisitsList()) {
                entered.put(visit.getFence(), visit.getEntered());
            }
            return entered;
        }

        private void live() {
            for (int i = random.nextInt(30); i > 0; i--) {
                String id = either(IDS);
                write(active, id, random.nextBoolean() ? report(id) : mark());
                if (random.nextInt(12) == 0) {
                    changeFence();
                } else if (random.nextInt(15) == 0) {
                    log.add("forget");
                    active.forget();
                    // A forgotten id starts again.
                    seqs.keySet()
                            .retainAll(active.objects().stream()
                                    .map(StoredObject::getId)
                                    .toList());
                }
            }
        }

        /** It changes nothing that the fleet has. */
        private void stray() {
            String id = either(IDS);
            boolean isFree = find(idle.objects(), id).getMarksCount()
                            + find(active.objects(), id).getMarksCount()
                    == 0;
            write(idle, isFree ? id : "stranger", keyed("drop:'claimed' holder:'workshop'}"));
        }

        private void write(BackedUpTable table, String id, String write) {
            String text = "id:'%s' %s".formatted(id, write);
            log.add((table == idle ? "there " : "") + text + " " + table.write(text));
        }

        private void changeFence() {
            var op = FenceOp.newBuilder();
            String name = "zone-" + random.nextInt(3);
            if (random.nextInt(5) == 0) {
                op.getDeleteBuilder().setName(name).setVersion(++fenceVersion);
            } else {
                op.getPutBuilder()
                        .setName(name)
                        .setVersion(++fenceVersion)
                        .setLeaveAfterSeconds(name.equals("zone-0") ? 0 : FenceRules.WAIT_SECONDS)
                        .getCircleBuilder()
                        .setLon(1 + random.nextInt(3))
                        .setLat(2)
                        .setMeters(100);
                if (name.equals("zone-2")) {
                    op.getPutBuilder().getFilterBuilder().addNone("banned");
                }
            }
            log.add(op.toString().replaceAll("\\s+", " "));
            active.take(List.of(op.build()), List.of());
        }

        private String report(String id) {
            return "seq:" + seqs.merge(id, 1L + random.nextInt(3), Long::sum)
                    + (random.nextInt(3) == 0
                            ? " op:REMOVE"
                            : " lat:2 lon:" + (1 + random.nextInt(4))
                                    + (expires ? either("", "", " ttl_seconds:0.001") : "")
                                    + either("", " tags{values:'%d'}".formatted(random.nextInt(3)))
                                    + either("", " fields{values{key:'seats' value:%d}}".formatted(random.nextInt(3))));
        }

        private String mark() {
            String holder = either(" holder:'workshop'", " holder:'ride'");
            return keyed(either(
                    "add:'banned'}",
                    "drop:'banned'}",
                    "drop:'claimed'" + either("", holder, holder) + "}",
                    "add:'claimed'" + holder + either("", "", " renew:true") + "} ttl_seconds:" + either("30", "7200"),
                    "set_fields{key:'rating' value:" + random.nextInt(3) + "}}",
                    "drop_fields:'rating'}"));
        }

        private String keyed(String mark) {
            return "op:MARK mark{key:'" + random.nextInt(Integer.MAX_VALUE) + "' " + mark;
        }

        private String either(String... texts) {
            return either(List.of(texts));
        }

        private String either(List<String> texts) {
            return texts.get(random.nextInt(texts.size()));
        }
    }
}
