package io.starling.cluster.ledger.table;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every backup must restore, and take nothing from the objects that live. */
class RestoredBackupsTest {
    private static final String REPORT = "id:'car' lon:1 lat:2 seq:";
    private static final String REMOVAL = "id:'car' op:REMOVE seq:";

    private final BackedUpTable first = firstTable();
    private final BackedUpTable second = new BackedUpTable(first);

    BackedUpTable firstTable() {
        return new BackedUpTable();
    }

    @Test
    void aBackupsRemovalLeavesTheNextObjectWithItsId() {
        first.write(REPORT + 8, REMOVAL + 9);
        BackedUpTable.Backup backup = first.backup();
        first.forget();
        first.write(REPORT + 1);

        assertThat(first.restore(backup)).containsExactly("car");
        assertThat(first.restoreWithForgotten(backup)).containsExactly("car");

        assertThat(first.object("car"))
                .extracting(StoredObject::getPlaced, StoredObject::getSeq)
                .containsExactly(true, 1L);
    }

    @Test
    void aRemovalThatHasLostChangesNothingAfterARestore() {
        first.write(REPORT + "4 tags{values:'taxi'}", claim("a"), REPORT + 5, REMOVAL + 5, REPORT + 6);
        second.restore(first.backup());

        second.write(REMOVAL + 5);

        assertThat(second.object("car"))
                .extracting(StoredObject::getTagsList, StoredObject::getMarksList)
                .containsExactly(List.of("taxi"), List.of("claimed"));
    }

    @Test
    void aReleaseKeepsOutOnlyItsOwnClaim() {
        first.write(REPORT + 1, claim("a"));
        BackedUpTable.Backup ofA = first.backup();
        first.write(release("a"), claim("b"));
        second.write(release("a"));

        assertThat(second.restore(ofA)).isEmpty();
        assertThat(second.object("car").getMarksList()).isEmpty();
        assertThat(second.restore(first.backup())).isEmpty();
        assertThat(second.object("car").getMarkHoldersMap()).containsValue("b");
        second.write(release("b"));
        assertThat(second.restore(first.backup()))
                .as("its holder may have claimed it anew there")
                .containsExactly("car");
        assertThat(second.object("car").getMarksList()).isEmpty();
    }

    @ParameterizedTest(name = "the second cluster marks on: {0}")
    @ValueSource(booleans = {false, true})
    void aHoldersNextClaimIsTakenOrNamed(boolean marksOn) {
        first.write(REPORT + 1, claim("workshop"));
        second.restore(first.backup());
        second.write(release("workshop"));
        assertThat(first.restore(second.backup())).isEmpty();
        first.write(REPORT + 2, claim("workshop").replace("key:'", "key:'next-"));
        if (marksOn) {
            second.write(release("workshop").replace("'car'", "'bus'"));
        }
        BackedUpTable.Backup backup = first.backup();

        for (int run = 0; run < 2; run++) {
            assertThat(second.restore(backup)).hasSize(marksOn ? 1 : 0);
            assertThat(second.object("car").getMarksList()).hasSize(marksOn ? 0 : 1);
        }
    }

    @ParameterizedTest(name = "the first cluster marks on: {0}")
    @ValueSource(booleans = {false, true})
    void whatHasEndedElsewhereEndsAtHomeOrIsNamed(boolean marksOn) {
        first.write("id:'car' op:MARK mark{add:'vetted' key:'1'}", REPORT + 1, "id:'bus' lon:1 lat:2 seq:1");
        second.restore(first.backup());
        second.write("id:'bus' op:REMOVE seq:2");
        second.forget();
        second.write(REMOVAL + 2, REPORT + 3);
        if (marksOn) {
            first.write(release("ride").replace("'car'", "'van'"));
        }

        assertThat(first.restore(second.backup())).isEqualTo(marksOn ? Set.of("bus", "car") : Set.of());

        assertThat(first.object("car").getMarksList()).hasSize(marksOn ? 1 : 0);
        assertThat(first.object("bus").getPlaced()).isEqualTo(marksOn);
    }

    @Test
    void aBackdatedRemovalFreesNoSlotThatResultsMayStillName() {
        first.write(REPORT + 1, REMOVAL + 2);

        first.write("id:'car' op:RESTORE stored{seq:3 reported:1}", "op:FORGET forget{gone_seconds:60}");
        assertThat(first.steps.rows.table.ids()).isOne();

        first.forget();
        assertThat(first.steps.rows.table.ids()).isZero();
    }

    @Test
    void aBackupDatesTheVisitThatItsTagsBeginUnderANewerReport() {
        FenceOp.Builder ofTaxis = fences(1).get(0).toBuilder();
        ofTaxis.getPutBuilder().getFilterBuilder().addAll("taxi");
        first.take(List.of(ofTaxis.build()), List.of(TestTable.parse(REPORT + "1 tags{values:'taxi'}")));
        BackedUpTable.Backup backup = first.backup();
        second.write(REPORT + 2);

        second.restoreFences(backup);
        second.restore(backup);

        assertThat(second.object("car").getVisitsList())
                .hasSize(1)
                .isEqualTo(first.object("car").getVisitsList());
    }

    @Test
    void aRepeatStillNamesMarksThatOutlastedTheBackupsRemoval() {
        List.of(first, second).forEach(table -> table.write(REPORT + 1));
        second.write("id:'car' op:MARK mark{add:'vetted' key:'1'}");
        first.write(REMOVAL + 2, REPORT + 3);
        BackedUpTable.Backup backup = first.backup();

        assertThat(second.restore(backup)).containsExactly("car");
        assertThat(second.restore(backup)).containsExactly("car");

        second.write("id:'car' op:MARK mark{drop:'vetted' key:'2'}");
        assertThat(second.restore(backup)).isEmpty();
    }

    @Test
    void aMemberThatMeetsABackupsNewChannelOnlyAfterTheRestoreStaysAMember() {
        second.take(fences(1), List.of(TestTable.parse(REPORT + 1)));
        FenceOp.Builder moved = fences(1).get(0).toBuilder();
        moved.getPutBuilder().setVersion(2).setChannel("other");
        moved.getRestoreBuilder().setOwn(true).getBackupBuilder().setOrigin(7).setSnapshot(second.now() + 1);

        second.take(
                List.of(moved.build()),
                List.of(TestTable.parse("op:FORGET forget{gone_seconds:60 restored{backup{origin:7}}}")));
        second.write();

        assertThat(second.steps.channels).containsExactly("", "", "other");
        assertThat(second.object("car").getVisitsList()).hasSize(1);
    }

    @ParameterizedTest(name = "deleted: {0}, in the same step: {1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aMemberThatABackupsFenceHasLeftMeetsItsNextChangeThoughTheRestoreNeverEnds(boolean deleted, boolean together) {
        second.take(fences(1), List.of(TestTable.parse(REPORT + 1)));
        FenceOp.Builder moved = fences(1).get(0).toBuilder();
        moved.getPutBuilder()
                .setVersion(2)
                .getCircleBuilder()
                .setLon(50)
                .setLat(50)
                .setMeters(100);
        FenceOp.Builder next = moved.clone();
        next.getPutBuilder().setVersion(3).getCircleBuilder().setLon(60);
        if (deleted) {
            next.getDeleteBuilder().setName(moved.getPut().getName()).setVersion(3);
        }
        moved.getRestoreBuilder().setOwn(true).getBackupBuilder().setOrigin(7).setSnapshot(second.now() + 1);

        if (together) {
            second.take(List.of(moved.build(), next.build()), List.of());
        } else {
            second.take(List.of(moved.build()), List.of());
            second.write();
            second.steps.reload();
            second.take(List.of(next.build()), List.of());
        }
        second.write();

        assertThat(second.steps.events)
                .extracting(event -> event.getKind() + " " + event.getReason())
                .containsExactly("ENTER MOVED", "LEAVE FENCE");
        assertThat(second.object("car").getVisitsList()).isEmpty();
    }

    @Test
    void aMoveBackDoesNotRepeatAVisitThatHasEndedAtHomeMeanwhile() {
        first.take(patientFence(), List.of(TestTable.parse(REPORT + 1)));
        first.write("id:'car' lon:9 lat:9 seq:2");
        BackedUpTable.Backup out = first.backup();
        second.restoreFences(out);
        second.restore(out);
        BackedUpTable.Backup back = second.backup();
        first.forget();
        first.write();

        first.restoreFences(back);
        first.restore(back);

        assertThat(first.object("car").getVisitsList()).isEmpty();
        assertThat(first.steps.events)
                .extracting(event -> event.getKind().name())
                .containsExactly("ENTER", "LEAVE");
    }

    @ParameterizedTest(name = "the car has followed: {0}")
    @CsvSource({"false, 0", "true, 1"})
    void aMemberThatAwaitsARestoreDwellsOnlyInsideTheBackupsFence(boolean follows, int dwells) {
        second.take(fences(1), List.of(TestTable.parse(REPORT + 1)));
        FenceOp.Builder moved = fences(1).get(0).toBuilder();
        moved.getPutBuilder()
                .setVersion(2)
                .setDwellSeconds(3)
                .getCircleBuilder()
                .setLon(50)
                .setLat(50);
        moved.getRestoreBuilder().setOwn(true).getBackupBuilder().setOrigin(7).setSnapshot(second.now() + 1);
        second.take(List.of(moved.build()), List.of());
        second.forget();
        second.write();

        second.write("id:'car' seq:2 lat:50 lon:" + (follows ? 50 : 60));
        second.write();

        assertThat(second.steps.events)
                .filteredOn(event -> event.getKind().name().equals("DWELL"))
                .hasSize(dwells)
                .allMatch(event -> event.getSeq() == 2);
    }

    @Test
    void aMemberThatWaitsToLeaveStaysIfTheBackupsFenceHoldsIt() {
        second.take(patientFence(), List.of(TestTable.parse(REPORT + 1)));
        second.write("id:'car' lon:50 lat:50 seq:2");
        FenceOp.Builder moved = patientFence().get(0).toBuilder();
        moved.getPutBuilder().setVersion(2).getCircleBuilder().setLon(50).setLat(50);
        moved.getRestoreBuilder().setOwn(true).getBackupBuilder().setOrigin(7).setSnapshot(second.now() + 1);
        second.take(List.of(moved.build()), List.of());
        second.write();

        second.write("op:FORGET forget{gone_seconds:60 restored{backup{origin:7}}}");
        second.write();
        second.forget();

        assertThat(second.object("car").getVisitsList()).hasSize(1);
        assertThat(second.steps.events).hasSize(1);
    }

    @Test
    void aLaterBackupBringsAMemberWhoseReportHasExpiredWithinItsWait() {
        FenceOp.Builder queue = fences(1).get(0).toBuilder();
        queue.getPutBuilder().setLeaveAfterSeconds(600);
        first.take(List.of(queue.build()), List.of(TestTable.parse("id:'car' lon:9 lat:9 seq:1")));
        BackedUpTable.Backup earlier = first.backup();
        second.restoreFences(earlier);
        second.restore(earlier);
        first.write("id:'car' lon:1 lat:2 seq:2 ttl_seconds:0.002");
        IntStream.range(0, 3).forEach(step -> first.write());
        BackedUpTable.Backup later = first.backup();
        checkState(later.objects().get(0).getVisitsCount() == 1);

        second.restoreFences(later);
        second.restore(later);

        assertThat(second.object("car").getVisitsList()).hasSize(1);
    }

    @Test
    void itGetsTheRestOfThatWaitOnce() {
        first.take(patientFence(), List.of(TestTable.parse("id:'car' lon:9 lat:9 seq:1")));
        second.take(patientFence(), List.of());
        second.restore(first.backup());
        first.write(REPORT + "2 ttl_seconds:0.001");
        BackedUpTable.Backup later = first.backup();
        BackedUpTable.Backup latest = first.backup();
        List<StoredVisit> visits = first.object("car").getVisitsList();
        second.forget();

        second.restore(later);
        assertThat(second.object("car").getVisitsList()).hasSize(1).isEqualTo(visits);
        first.forget();
        second.write();
        List.of(later, latest).forEach(second::restore);

        assertThat(second.steps.events)
                .extracting(event -> event.getKind().name())
                .containsExactly("ENTER", "LEAVE");
    }

    @Test
    void andNotIfThatWaitHasRunOutHereAfterTheSameReport() {
        assertThat(eventsOfAReportToBoth(List.of())).containsExactly("ENTER", "LEAVE");
    }

    private List<String> eventsOfAReportToBoth(List<FenceOp> changes) {
        first.take(patientFence(), List.of(TestTable.parse("id:'car' lon:9 lat:9 seq:1")));
        second.restoreFences(first.backup());
        second.restore(first.backup());
        List.of(first, second).forEach(each -> each.write(REPORT + "2 ttl_seconds:0.001"));
        first.take(changes, List.of());
        BackedUpTable.Backup later = first.backup();
        second.pass(30);

        second.restoreFences(later);
        second.restore(later);
        second.pass(30);
        return second.steps.events.stream().map(event -> event.getKind().name()).toList();
    }

    @Test
    @ExpectedToFail(
            value = "K173: the table cannot tell whether the report or the fence's new version began the visit",
            withExceptions = AssertionError.class)
    void evenIfTheBackupHasANewVersionOfTheFence() {
        FenceOp.Builder wider = patientFence().get(0).toBuilder();
        wider.getPutBuilder().setVersion(2).getCircleBuilder().setMeters(200);

        assertThat(eventsOfAReportToBoth(List.of(wider.build()))).containsExactly("ENTER", "LEAVE");
    }

    @Test
    void butItBeginsIfThatReportCameHereAfterItsExpiry() {
        first.take(patientFence(), List.of(TestTable.parse("id:'car' lon:9 lat:9 seq:1")));
        second.restoreFences(first.backup());
        second.restore(first.backup());
        String report = REPORT + "2 ttl_seconds:1 fix_time:" + first.steps.rows.snapshot / 1000;
        first.write(report);
        first.pass(3);
        second.write(report);
        checkState(first.object("car").getVisitsCount() == 1
                && second.object("car").getVisitsCount() == 0);

        second.restore(first.backup());

        assertThat(second.object("car").getVisitsList()).hasSize(1);
    }

    @Test
    void aVisitThatAMovedFenceHasKeptKeepsItsPlace() {
        first.take(patientFence(), List.of(TestTable.parse(REPORT + 1)));
        first.write("id:'car' lon:9 lat:2 seq:2");
        BackedUpTable.Backup earlier = first.backup();
        FenceOp.Builder moved = patientFence().get(0).toBuilder();
        moved.getPutBuilder().setVersion(2).getCircleBuilder().setLon(9);
        first.take(List.of(moved.build()), List.of());
        first.write();
        second.restoreFences(earlier);
        second.restore(earlier);
        second.pass(30);
        checkState(second.object("car").getVisitsCount() == 0);
        BackedUpTable.Backup later = first.backup();

        second.restoreFences(later);
        second.restore(later);

        assertThat(second.object("car").getVisits(0).getSnapshot())
                .isLessThan(earlier.id().getSnapshot());
    }

    @Test
    void norIfOnlyTheFencesShapeHasChanged() {
        FenceOp.Builder wider = patientFence().get(0).toBuilder();
        wider.getPutBuilder().setVersion(2).getCircleBuilder().setMeters(200);
        restoreAfterTheWaitHasRunOut(wider.build());

        assertThat(second.object("car").getVisitsList()).isEmpty();
    }

    @Test
    void butAgainIfTheBackupsFenceWaitsLonger() {
        FenceOp.Builder longer = patientFence().get(0).toBuilder();
        longer.getPutBuilder().setVersion(2).setLeaveAfterSeconds(600);
        restoreAfterTheWaitHasRunOut(longer.build());

        assertThat(second.object("car").getVisitsList()).hasSize(1);
    }

    private void restoreAfterTheWaitHasRunOut(FenceOp change) {
        first.take(patientFence(), List.of(TestTable.parse(REPORT + "1 ttl_seconds:0.001")));
        BackedUpTable.Backup earlier = first.backup();
        first.take(List.of(change), List.of());
        BackedUpTable.Backup later = first.backup();
        checkState(later.objects().get(0).getVisitsCount() == 1);
        second.restoreFences(earlier);
        second.restore(earlier);
        second.pass(30);
        checkState(second.object("car").getVisitsCount() == 0);

        second.restoreFences(later);
        second.restore(later);
    }

    @ParameterizedTest(name = "the backup has a mark's end under its id: {0}")
    @ValueSource(booleans = {false, true})
    void suchAMemberIsNamedIfAReturningBackupLacksIt(boolean marked) {
        FenceOp.Builder queue = fences(1).get(0).toBuilder();
        queue.getPutBuilder().setLeaveAfterSeconds(600);
        first.take(List.of(queue.build()), List.of(TestTable.parse(REPORT + "1 ttl_seconds:0.001")));
        second.restore(first.backup());
        second.write(REMOVAL + 2);
        second.forget();
        if (marked) {
            second.write("id:'car' op:MARK mark{drop:'banned' key:'1'}");
        }
        first.write(release("ride").replace("'car'", "'van'"));

        assertThat(first.restore(second.backup())).containsExactly("car");
    }

    @Test
    void theNextCarWithAnIdIsNamedThoughAnExpiredOneHadItsVersionAndPlace() {
        first.write(REPORT + "1 ttl_seconds:0.001");
        second.restore(first.backup());
        second.forget();
        second.write(REPORT + 1);
        first.write(release("ride").replace("'car'", "'van'"));

        assertThat(first.restore(second.backup())).containsExactly("car");
    }

    @Test
    void aRepeatAfterAMoveBackLeavesTheFleetsWritesAlone() {
        first.write(REPORT + 1);
        second.restore(first.backup());
        second.write(REPORT + 2, claim("a"));
        BackedUpTable.Backup back = second.backup();
        first.restore(back);
        first.write(release("a"), claim("b"), "id:'bus' lon:1 lat:2 seq:1");

        assertThat(first.restore(back)).isEmpty();

        assertThat(first.object("car").getMarkHoldersMap()).containsValue("b");
        assertThat(first.object("bus").getPlaced()).isTrue();
    }

    @Test
    void aBackupsFenceMeetsOnlyThePlacesThatItsRestoreLeaves() {
        first.write(REPORT + 1);
        second.restore(first.backup());
        second.write("id:'own' lon:1 lat:2 seq:1");
        first.write("id:'car' lon:9 lat:9 seq:2");
        first.take(patientFence(), List.of());
        BackedUpTable.Backup later = first.backup();

        second.restoreFences(later);
        second.restore(later);
        second.write();

        assertThat(second.steps.events)
                .extracting(event -> event.getId() + " " + event.getKind() + " " + event.getReason())
                .containsExactly("own ENTER FENCE");
    }

    @Test
    void aMarkDuringARestoreInventsNoVisit() {
        first.write(REPORT + 1);
        second.restore(first.backup());
        first.write("id:'car' lon:9 lat:9 seq:2");
        first.take(patientFence(), List.of());
        BackedUpTable.Backup later = first.backup();

        second.restoreFences(later);
        second.write(claim("a"));
        second.restore(later);
        second.write();

        assertThat(second.steps.events).isEmpty();
    }

    @ParameterizedTest(name = "the mark is a claim: {0}")
    @ValueSource(booleans = {false, true})
    void itEndsAVisitOnlyIfItFailsTheFilter(boolean claims) {
        first.take(queueOfFreeCars(1, 1), List.of(TestTable.parse(REPORT + 1)));
        BackedUpTable.Backup earlier = first.backup();
        second.restoreFences(earlier);
        second.restore(earlier);
        first.take(queueOfFreeCars(2, 9), List.of(TestTable.parse("id:'car' lon:9 lat:2 seq:2")));

        second.restoreFences(first.backup());
        second.write(claims ? claim("a") : "id:'car' op:MARK mark{add:'washed' key:'1'}");

        assertThat(second.object("car").getVisitsList()).hasSize(claims ? 0 : 1);
    }

    @ParameterizedTest(name = "the backup has a later report: {0}")
    @ValueSource(booleans = {false, true})
    void aCarThatIsClaimedAndReleasedMeanwhileGoesToTheEndOfItsQueue(boolean reports) {
        first.take(queueOfFreeCars(1, 1), List.of(TestTable.parse(REPORT + 1)));
        BackedUpTable.Backup earlier = first.backup();
        second.restoreFences(earlier);
        second.restore(earlier);
        first.take(queueOfFreeCars(2, 1), reports ? List.of(TestTable.parse(REPORT + 2)) : List.of());
        BackedUpTable.Backup later = first.backup();

        second.restoreFences(later);
        second.write(claim("a"));
        second.write(release("a"));
        second.restore(later);

        assertThat(second.object("car").getVisitsList())
                .singleElement()
                .extracting(StoredVisit::getSnapshot, LONG)
                .isGreaterThan(later.id().getSnapshot());
    }

    @Test
    void soDoesOneThatHasJoinedItInBothClusters() {
        first.take(queueOfFreeCars(1, 1), List.of(TestTable.parse("id:'car' lon:9 lat:9 seq:1")));
        second.restoreFences(first.backup());
        second.restore(first.backup());
        List.of(first, second).forEach(each -> each.write(REPORT + 2));
        first.take(queueOfFreeCars(2, 1), List.of());
        BackedUpTable.Backup later = first.backup();

        second.restoreFences(later);
        second.write(claim("a"));
        second.write(release("a"));
        second.restore(later);

        assertThat(second.object("car").getVisits(0).getSnapshot())
                .isGreaterThan(later.id().getSnapshot());
    }

    @Test
    @ExpectedToFail(
            value = "K139: a release enters a moved fence at the place that the restore will replace",
            withExceptions = AssertionError.class)
    void andEntersNoQueueThatHasMovedToItsOldPlace() {
        first.take(queueOfFreeCars(1, 9), List.of(TestTable.parse(REPORT + 1)));
        second.restoreFences(first.backup());
        second.restore(first.backup());
        first.write("id:'car' lon:5 lat:5 seq:2");
        first.take(queueOfFreeCars(2, 1), List.of());
        BackedUpTable.Backup later = first.backup();

        second.restoreFences(later);
        second.write(claim("a"));
        second.write(release("a"));
        second.restore(later);

        assertThat(second.steps.events).isEmpty();
    }

    @ParameterizedTest(name = "the file has the car: {0}")
    @ValueSource(booleans = {false, true})
    void marksCountAgainOnceTheRestoreHasComeToTheirObjectOrEnded(boolean inFile) {
        (inFile ? List.of(first, second) : List.of(second)).forEach(table -> table.write(REPORT + 1));
        second.write(claim("a"));
        first.take(queueOfFreeCars(1, 1), List.of());
        BackedUpTable.Backup backup = first.backup();
        second.restoreFences(backup);
        if (inFile) {
            second.restoreObjects(backup);
        } else {
            second.restore(backup);
        }
        second.write();
        second.steps.reload();

        second.write(release("a"));

        assertThat(second.object("car").getVisitsList()).hasSize(1);
    }

    @Test
    void aClaimThatAnotherHasOverlappedIsNamed() {
        first.write(REPORT + 1, claim("a"));
        second.write(REPORT + 2, claim("b"), release("b"));
        BackedUpTable.Backup backup = first.backup();

        assertThat(second.restore(backup)).containsExactly("car");
        assertThat(second.restore(backup)).containsExactly("car");
    }

    @Test
    void aLaterBackupThatLacksAnIdLeavesWhatWasWrittenHere() {
        first.write(REPORT + 1);
        second.restore(first.backup());
        second.write(REPORT + 2, claim("a"));
        StoredObject live = second.object("car");
        first.write(REMOVAL + 2);
        first.forget();

        second.restore(first.backup());

        assertThat(second.object("car")).isEqualTo(live);
    }

    @Test
    void aVisitThatComesBackBeginsAgain() {
        first.take(fences(1), List.of(TestTable.parse(REPORT + 1)));
        BackedUpTable.Backup backup = first.backup();
        first.write(REMOVAL + 2);
        first.forget();

        first.restoreWithForgotten(backup);
        first.write(REMOVAL + 3);

        assertThat(first.steps.events)
                .extracting(event -> event.getKind().name())
                .containsExactly("ENTER", "LEAVE", "ENTER", "LEAVE");
    }

    @ParameterizedTest(name = "the first visit has outlasted a recovery: {0}")
    @ValueSource(booleans = {false, true})
    void aLaterBackupsVisitReplacesOneThatHasEnded(boolean recovered) {
        first.take(fences(1), List.of(TestTable.parse(REPORT + 1)));
        second.take(fences(1), recovered ? List.of(TestTable.parse(REPORT + 1)) : List.of());
        BackedUpTable.Backup older = first.backup();
        first.write("id:'car' lon:9 lat:9 seq:2");
        first.write(REPORT + 3);
        BackedUpTable.Backup newer = first.backup();
        if (recovered) {
            second.recoverFrom(first);
        }
        second.steps.events.clear();

        List.of(older, newer, older, newer).forEach(second::restore);

        assertThat(second.object("car").getVisitsList())
                .isEqualTo(first.object("car").getVisitsList());
        assertThat(second.steps.events)
                .extracting(event -> event.getKind().name())
                .containsExactly("LEAVE", "ENTER");
    }

    @ParameterizedTest(name = "its id was forgotten in between: {0}")
    @ValueSource(booleans = {false, true})
    void aSpacesOwnBackupDoesNotBackdateALaterVisit(boolean forgotten) {
        first.take(fences(1), List.of(TestTable.parse(REPORT + 1)));
        BackedUpTable.Backup backup = first.backup();
        if (forgotten) {
            first.write(REMOVAL + 2);
            first.forget();
            first.write(REPORT + 3);
        } else {
            leaveAndBeFoundAgain(first);
        }
        List<StoredVisit> visits = first.object("car").getVisitsList();

        first.restore(backup);

        assertThat(first.object("car").getVisitsList()).hasSize(1).isEqualTo(visits);
    }

    @Test
    void noBackupBackdatesAVisitWhoseStartTheSpaceHasSeen() {
        first.take(fences(1), List.of(TestTable.parse(REPORT + 1)));
        BackedUpTable.Backup backup = first.backup();
        second.take(fences(1), List.of());
        leaveAndBeFoundAgain(second);
        List<StoredVisit> visits = second.object("car").getVisitsList();

        second.restore(backup);

        assertThat(second.object("car").getVisitsList()).hasSize(1).isEqualTo(visits);
    }

    @ParameterizedTest(name = "the older has an earlier visit: {0}")
    @ValueSource(booleans = {false, true})
    void aLaterBackupBringsAVisitThatWaitsForItsObject(boolean wasInside) {
        List.of(first, second).forEach(table -> table.take(patientFence(), List.of()));
        first.write(wasInside ? REPORT + 1 : "id:'car' lon:9 lat:9 seq:1");
        second.restore(first.backup());
        first.write(REMOVAL + 2);
        first.write(REPORT + 3, "id:'car' lon:9 lat:9 seq:4");

        second.restore(first.backup());

        assertThat(second.object("car").getVisitsList())
                .hasSize(1)
                .isEqualTo(first.object("car").getVisitsList());
    }

    @Test
    void aLaterBackupTellsWhenAVisitBeganOnItsNewChannel() {
        first.take(fences(1), List.of(TestTable.parse(REPORT + 1)));
        second.take(fences(1), List.of());
        second.restore(first.backup());
        FenceOp.Builder moved = fences(1).get(0).toBuilder();
        moved.getPutBuilder().setVersion(9).setChannel("other");
        List.of(first, second).forEach(table -> table.take(List.of(moved.build()), List.of()));

        second.restore(first.backup());

        assertThat(second.object("car").getVisitsList())
                .hasSize(1)
                .isEqualTo(first.object("car").getVisitsList());
    }

    @Test
    void aLaterBackupEndsAVisitWhoseWaitHadRunOut() {
        restoreDuringAndAfterAVisit(patientFence());

        assertThat(second.object("car").getVisitsList()).isEmpty();
        assertThat(second.steps.events)
                .extracting(event -> event.getKind().name())
                .containsExactly("LEAVE");
    }

    @Test
    void soItDoesAtAFenceThatTheTargetHasPutItself() {
        second.take(patientFence(), List.of());

        restoreDuringAndAfterAVisit(patientFence());

        assertThat(second.object("car").getVisitsList()).isEmpty();
    }

    @Test
    void soItDoesAmongVeryManyVisits() {
        List<FenceOp> all = new ArrayList<>(patientFence());
        fences(2_100).stream().skip(1).map(FenceOp::toBuilder).forEach(elsewhere -> {
            elsewhere.getPutBuilder().getCircleBuilder().setLon(9).setLat(9);
            all.add(elsewhere.build());
        });

        restoreDuringAndAfterAVisit(all);

        assertThat(second.object("car").getVisitsCount())
                .isEqualTo(first.object("car").getVisitsCount());
    }

    @Test
    void soItDoesWhereVeryManyWaitsEnd() {
        List<FenceOp> all = fences(2_100).stream()
                .map(op -> op.toBuilder()
                        .setPut(op.getPut().toBuilder().setLeaveAfterSeconds(20))
                        .build())
                .toList();

        restoreDuringAndAfterAVisit(all);

        assertThat(second.object("car").getVisitsList()).isEmpty();
    }

    private void restoreDuringAndAfterAVisit(List<FenceOp> fences) {
        first.take(fences, List.of());
        first.write(REPORT + 1);
        BackedUpTable.Backup during = first.backup();
        second.take(fences, List.of());
        second.restore(during);
        first.write(REMOVAL + 2);
        first.write("id:'car' lon:9 lat:9 seq:3");
        second.restore(first.backup());
    }

    @Test
    void aBackupEndsNoWaitAtAFenceThatItNeverKnew() {
        first.write(REPORT + 1);
        second.restore(first.backup());
        second.take(patientFence(), List.of());
        first.write("id:'car' lon:9 lat:9 seq:2");

        second.restore(first.backup());

        assertThat(second.object("car").getVisitsList()).hasSize(1);
    }

    @ParameterizedTest(name = "it has reported since: {0}")
    @ValueSource(booleans = {false, true})
    void aBackupOfLostTimeEndsAWaitUnlessTheObjectHasReportedSince(boolean reported) {
        List.of(first, second).forEach(table -> table.take(patientFence(), List.of(TestTable.parse(REPORT + 1))));
        first.write(REMOVAL + 2);
        first.write("id:'car' lon:9 lat:9 seq:3");
        BackedUpTable.Backup backup = first.backup();
        second.recoverFrom(first);
        if (reported) {
            second.write(REPORT + 4, "id:'car' lon:9 lat:9 seq:5");
        }

        second.restore(backup);

        assertThat(second.object("car").getVisitsList()).hasSize(reported ? 1 : 0);
    }

    @Test
    void aLaterBackupDatesAVisitThatAReleaseBegan() {
        FenceOp.Builder ofFreeCars = fences(1).get(0).toBuilder();
        ofFreeCars.getPutBuilder().getFilterBuilder().addNone("claimed");
        List.of(first, second).forEach(table -> table.take(List.of(ofFreeCars.build()), List.of()));
        first.write(REPORT + 1, claim("a"));
        second.restore(first.backup());
        first.write(release("a"));

        second.restore(first.backup());

        assertThat(second.object("car").getVisitsList())
                .hasSize(1)
                .isEqualTo(first.object("car").getVisitsList());
    }

    @Test
    void aRestoredSpacesBackupsDateTheVisitsOfObjectsThatNeverReportedThere() {
        var third = new BackedUpTable(first);
        first.write(REPORT + 1);
        BackedUpTable.Backup original = first.backup();
        List.of(second, third).forEach(table -> table.restore(original));
        second.take(fences(1), List.of());
        BackedUpTable.Backup older = second.backup();
        third.take(fences(1), List.of());

        third.restore(older);
        assertThat(third.object("car").getVisitsList())
                .hasSize(1)
                .isEqualTo(second.object("car").getVisitsList());

        for (int lon : List.of(9, 1)) {
            FenceOp.Builder moved = fences(1).get(0).toBuilder();
            moved.getPutBuilder().setVersion(20 - lon).getCircleBuilder().setLon(lon);
            second.take(List.of(moved.build()), List.of());
        }
        List.of(second.backup(), older).forEach(third::restore);
        assertThat(third.object("car").getVisitsList())
                .hasSize(1)
                .isEqualTo(second.object("car").getVisitsList());
    }

    private static void leaveAndBeFoundAgain(BackedUpTable table) {
        table.write("id:'car' lon:9 lat:9 seq:2");
        FenceOp.Builder moved = fences(1).get(0).toBuilder();
        moved.getPutBuilder().setVersion(9).getCircleBuilder().setLon(9).setLat(9);
        table.take(List.of(moved.build()), List.of());
    }

    @Test
    void theBackupOfACarInsideManyFencesFitsTheLimitOfAWrite() {
        List<FenceOp> fences = fences(8_000);
        first.take(fences, List.of(TestTable.parse(REPORT + 1)));
        second.take(fences, List.of());

        assertThat(second.restore(first.backup())).isEmpty();

        assertThat(second.object("car").getVisitsList())
                .hasSameSizeAs(fences)
                .isEqualTo(first.object("car").getVisitsList());
        assertThat(second.steps.events).isEmpty();
    }

    @Test
    void anUnrelatedBackupLeavesTheNextObjectWithItsId() {
        first.write(REPORT + 8, REMOVAL + 9);
        BackedUpTable.Backup backup = first.backup();
        first.forget();
        second.write(REPORT + 1);
        checkState(backup.objects().size() == 1 && second.object("car").getPlaced());

        assertThat(second.restore(backup)).containsExactly("car");

        assertThat(second.object("car"))
                .extracting(StoredObject::getPlaced, StoredObject::getSeq)
                .containsExactly(true, 1L);
    }

    @Test
    void anUnrelatedBackupRevivesNoCarThatWasRemovedLaterUnderALowerSeq() {
        first.write(REPORT + 8);
        second.write(REPORT + 1, REMOVAL + 2);

        assertThat(second.restore(first.backup())).containsExactly("car");
        assertThat(second.object("car").getPlaced()).isFalse();
    }

    @Test
    void aLaterCarWithALowerSeqIsNamedUntilTheOperatorPutsItBack() {
        first.write(REPORT + 8, REMOVAL + 9);
        second.write(REPORT + 1);
        BackedUpTable.Backup later = second.backup();
        var third = new BackedUpTable(first);
        third.restore(first.backup());

        assertThat(third.restore(later)).containsExactly("car");
        assertThat(third.restore(later)).containsExactly("car");
        assertThat(third.restoreWithForgotten(later)).isEmpty();
        assertThat(third.object("car")).isEqualTo(second.object("car"));
    }

    @Test
    void aFixTimeShowsThatALowerSeqWasOnlyDeliveredLate() {
        long taken = first.steps.rows.snapshot / 1000 - 5;
        first.write(REPORT + 8);
        second.write(REPORT + "7 fix_time:" + taken);

        assertThat(second.restore(first.backup())).isEmpty();
        assertThat(second.object("car").getSeq()).isEqualTo(8);
    }

    @Test
    void aRemovalWithAUsedSeqChangesNothingThoughItFirstComesAfterARestore() {
        first.write(REPORT + "4 tags{values:'taxi'}", REPORT + 5, REPORT + 6);
        second.restore(first.backup());

        second.write(REMOVAL + 5);

        assertThat(second.object("car").getTagsList()).containsExactly("taxi");
    }

    private static String claim(String ride) {
        return "id:'car' op:MARK ttl_seconds:7200 mark{add:'claimed' holder:'%s' key:'%s'}".formatted(ride, ride);
    }

    private static String release(String ride) {
        return "id:'car' op:MARK mark{drop:'claimed' holder:'%s' key:'end-%s'}".formatted(ride, ride);
    }

    private static List<FenceOp> queueOfFreeCars(int version, int lon) {
        FenceOp.Builder queue = fences(1).get(0).toBuilder();
        queue.getPutBuilder().setVersion(version).getCircleBuilder().setLon(lon);
        queue.getPutBuilder().getFilterBuilder().addNone("claimed");
        return List.of(queue.build());
    }

    private static List<FenceOp> patientFence() {
        FenceOp.Builder patient = fences(1).get(0).toBuilder();
        patient.getPutBuilder().setLeaveAfterSeconds(20);
        return List.of(patient.build());
    }

    private static List<FenceOp> fences(int count) {
        return IntStream.range(0, count)
                .mapToObj(ride -> FenceOp.newBuilder()
                        .setPut(Fence.newBuilder()
                                .setName("%0128d".formatted(ride))
                                .setVersion(1)
                                .setCircle(
                                        Circle.newBuilder().setLon(1).setLat(2).setMeters(100)))
                        .build())
                .toList();
    }
}
