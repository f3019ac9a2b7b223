# Commands printed a caller's control characters (K148)

**Found by** the independent test of the public interfaces, run by a model.

**How it showed.** A subscriber's filter had a tag with U+009B, and `starling watches` sent it to the admin's terminal.

**Cause.** Each place that printed a caller's text had to remember to clean it, and there were three ways to. JSON escapes only the characters below a space, so `get`, `query`, `watch` and `status --json` had the same fault.

**Fix.** `Printable` is the one rule. The standard streams apply it to all text that any command prints, tables to each cell, so that a line end forges no row, and `PrintableJson` to JSON, where the escape means the same.

**Cost.** A command decodes its JSON output once more. Invisible characters, such as the joiner inside some emoji, show as escapes.

**Test.** `WatchesCommandTest.aSubscriberCannotCommandTheAdminsTerminal` failed before. `PrintableStreamTest` and `PrintableJsonTest` came with their classes.
