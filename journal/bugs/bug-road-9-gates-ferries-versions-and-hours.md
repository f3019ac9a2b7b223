# The new import misread gates, ferries, versions and hours

**Found by** the independent try of the fixes of roads, run by a model. The first two came with [that import](../1160-who-decides-what-a-map-means.md), and were never released.

| How it showed | Cause | Fix |
|---|---|---|
| A gate at the mouth of a private driveway cut the main road. | Only open ways counted as the sides that a barrier may belong to. | A gate belongs to any driveway, track or path that touches it. Other barriers close the street, as `road-7` needs. |
| One ferry with a `highway` tag failed the whole extract. | GraphHopper's rule for a ferry's speed wants its length. | A ferry is closed before the rules are asked. |
| A bridge that was torn down came back if its older version came later in the file. | Only roads had their versions kept. | Other ways that have had an earlier version do too. |
| A turn ban with `hour_on` or `day_on` held all day. | Only `restriction:conditional` was known as a condition. | The older keys count. |

**Cost.** A gate across a street is missed if a path meets the street on the gate's own node. The first reading keeps an id and a version for each edited way that is no road.

**Tests.** These failed before: `RoadRulesTest.soDoesOneAtTheMouthOfAWayThatIsClosedAnyway`, `aRestrictionForSomeTimesIsIgnoredInItsOlderTagsToo`, the ferry rows of `tagsGiveAccessAndDirection`, and `ExtractFormsTest.aRoadThatIsGoneStaysGoneIfItsOlderVersionComesLater`.
