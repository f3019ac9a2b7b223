# `replay` could read a field a thousand times too small

**Found by** [trying files as a German spreadsheet saves them](../677-a-last-check-of-the-release.md). In the row `52,5;13,4;12.345`, the odometer's 12,345 km became 12.345.

**Cause.** `replay --field` knew that `12,345` is ambiguous, but always took a point for the decimal sign.

**Fix.** Such a value with a point is a bad line too, if the row's latitude has a decimal comma. The error says how to write either meaning. `TracesTest` has the case.

**Cost.** A file that mixes both decimal signs is refused where a field has exactly three decimals.
