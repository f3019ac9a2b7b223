# wrong-15: `replay` dropped or misread rows without a word

**Found by** the independent test of files, run by a model.

**Cause.** Where a file was in doubt, it guessed.

| How it showed | Fix |
|---|---|
| A stray quote swallowed the rows up to the next | A value that spans whole rows stops the reading. A note of several lines is still read. |
| A short row put a car on another continent | It is a bad line if no line break follows it, or if it ends in a coordinate that has lost two decimals. So is such a coordinate at the very end of a file. |
| A second header with other columns was skipped | It stops the reading, even with `--skip-bad-lines`. |
| The date was ignored beside a time with no colon | A pattern spans both. A count from midnight is a bad line. |
| A file from new to old ended on the older of two equal times | The file's direction decides. |
| Zone names were read as other zones | A name must be one that `--zone` has at that time. |
| `NULL` ids became one vehicle | They are bad lines, and so are ids that a spreadsheet has rounded. |
| The speed's accuracy was taken for the speed | Only a plain name is taken, a doubtful one is asked about, and the unit may stand anywhere in it. |
| `--none a,b` could not name a tag with a comma | Double quotes hold it together. |

A file that is cut inside its last value, if that is no coordinate, cannot be told from a whole one.

**Cost.** Files that have zone names and no `--zone` are now refused. At first every short row was refused too, which broke files that
leave out empty last values. They are read again, so a row that lacks a cell in its middle is caught only by its values.

**Tests.** `TracesTest`, from `damageThatSpoilsOtherRowsCannotBeSkipped` on, and `QueryOptionsTest`, which fails with 0.4.0's `QueryOptions`.
