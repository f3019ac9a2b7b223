"""What the scripts in this folder share."""
import argparse
import functools
import json
import os
import pathlib
import subprocess
import sys

HERE = pathlib.Path(__file__).resolve().parent


@functools.cache
def this_build() -> str:
    """Builds this checkout once and keeps to that build, so that editing the sources does not disturb a run."""
    if "BENCH" in os.environ:
        return os.environ["BENCH"]
    subprocess.run([HERE.parent / "starling", "--version"], stdout=subprocess.DEVNULL, check=True)
    return str((HERE.parent / ".starling/current").resolve() / "bin/starling")


def parse(parser: argparse.ArgumentParser) -> tuple[argparse.Namespace, list[str]]:
    """Returns the script's own arguments, and those after `--`."""
    words = sys.argv[1:]
    end = words.index("--") if "--" in words else len(words)
    return parser.parse_args(words[:end]), words[end + 1:]


def figures_in(output: str) -> dict:
    """The bench's JSON, or nothing."""
    return next((json.loads(line) for line in output.splitlines() if line.startswith('{"window"')), {})


def at(figures: dict, path: str):
    """A figure such as `ackMs/p99`. It is None if it is late for ever, and "" if it is missing."""
    for name in path.split("/"):
        figures = figures.get(name, "") if figures else ""
    return figures


class Table:
    """Shows each row on stderr when it is added, and prints as Markdown."""

    def __init__(self, *headings: str):
        self.rows = [list(headings)]

    def add(self, *values) -> None:
        self.rows.append([self.in_words(value) for value in values])
        print(", ".join(f"{name} {value}" for name, value in zip(self.rows[0], self.rows[-1])), file=sys.stderr)

    @staticmethod
    def in_words(value) -> str:
        if value is None:
            return "never"
        if isinstance(value, bool):
            return "yes" if value else "no"
        if isinstance(value, (int, float)):
            return f"{value:,.0f}" if abs(value) >= 30 else f"{value:.3g}"
        return value

    def __str__(self) -> str:
        widths = [max(map(len, column)) for column in zip(*self.rows)]
        lines = [self.rows[0], ["-" * width for width in widths], *self.rows[1:]]
        return "\n".join("| " + " | ".join(map(str.ljust, line, widths)) + " |" for line in lines)
