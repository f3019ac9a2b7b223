# other-8: ordinary files were refused, or played in part

**Found by** the independent test of files, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A Y/N column beside a direction passed for hemispheres | One row was judged | Whole columns are, and only if a sign would be lost |
| One polygon written `[[]]` or `null`, or a null measure, spoilt a layer | Only `[]` was skipped | All are |
| A bad `fixTime` stopped `replay` half-way | The first check lacked the gateway's rule | It calls that rule |

**Cost.** None known.

**Tests.** `TracesTest.readsWhatOnlyLooksDoubtful` and `aFixTimeThatTheClusterWouldRefuseIsABadLine`, and `ReadersTest.geoJsonIsTakenAsToolsWriteIt`.
