# Files and flags were misread without a word

**Found by** the independent test of files, run by a model, on real processes. The last four rows were among its leads.

| How it showed | Cause | Fix |
|---|---|---|
| An unquoted `1,002` moved a van to the Indian Ocean, if the last column was empty. | Any row could have spare empty values. | They are allowed only where no column of text or large numbers can move what is read. |
| `--ttl 1d` meant one second. | Java reads `d` and `f` as suffixes of a double. | All decimal options go through `BigDecimal`. |
| `12,612` volts were refused in a file with decimal commas. | Each row was judged alone, and a comma was always in doubt. | The file's coordinates give its decimal sign. |
| Features without a shape vanished. | Nothing counted them. | The load names them before it writes. |
| `--ttl`, `--epoch` and `--field` did nothing for JSON Lines, `--meters` nothing for polygons, and `--check` printed no deletes. | Nothing looked. | The first are refused, the second is noted, and deletes are printed. |
| A `crs` with another datum was read as WGS 84. | The member was skipped. | It is refused, unless it agrees with WGS 84 to a few metres. |
| GBFS and MDS files got a message about their last line. | The wrapper was not noticed. | The message names it. |
| UTF-16 without a mark failed in `arraycopy`. | The JSON parser guessed the encoding, and then had no byte offsets. | It reads UTF-8, and says so. |

Comparing a row's width with the others' would not have been enough, since an odometer can be over 999 in every row.

**Cost.** A file whose rows end in a separator that its header lacks is now refused if it has tags, fields, or an unused column before a used one. The message says how to mend it.

**Tests.** `refusesAShiftedRowWhoseLastColumnIsEmpty`, `aCommaIsTheDecimalSignOfFieldsBesideDecimalCommas` and `refusesOptionsOfCsvForJsonLines` in `TracesTest`, `MainTest.aNumberWithAUnitIsRefused`, and `FenceFileTest`.

**The independent try** shifted a row by unquoted decimal commas in its coordinates. Between commas, a whole coordinate now forbids spare values too.
