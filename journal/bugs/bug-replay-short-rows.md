# `replay` misread a row that lacked a middle value

Found by an independent review. A row without its latitude shifted the later values, which put a car in Berlin at 13°N 10°E, with exit code 0.

Short rows were allowed, since some programs leave out empty values at a row's end. A guess from the coordinates' decimals caught only some of the damaged ones.
Nothing in a row shows which value it lacks, so every short row is now a bad line. Files of those programs need `--short-rows`, which the error names.
`TracesTest` has both cases.
