"""Causes one fault after another in a cluster that has little of one resource to spare."""
import argparse
import collections
import dataclasses
import re
import sys
import time

import common
import harms
import testbed
from caps import Resource
from harms import Fault
from load import Load
from testbed import Cluster

NEED_SECONDS = 6
CALM_SECONDS = 6
COUNTED = ["ledger_images_total", "ledger_pulled_batches_total", "replans_total", "host_failovers_total",
           "region_session_resets_total", "transport_dropped_messages_total"]

Tenth = collections.namedtuple("Tenth", "end unapplied stale")


@dataclasses.dataclass
class Span:
    case: list
    began: float
    ended: float = 0
    over: float = 0
    whole_after: float | None = 0
    leaders: set[str] = dataclasses.field(default_factory=set)
    counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)


class Shortage:
    def __init__(self, cluster: Cluster, resource: Resource, use: float, after: float):
        self.cluster, self.resource, self.use, self.after = cluster, resource, use, after
        self.need = 0.0

    def cap(self, share_of_need: float) -> None:
        for node in self.cluster.nodes:
            self.resource.cap(node, share_of_need * self.need)

    def suffer(self, fault: Fault, after: float) -> Span:
        hit, witness = harms.victims(fault, self.cluster)
        before = {node: node.metrics() for node in self.cluster.gateways()}
        span = Span(harms.case_of(fault), time.time())
        if fault.kind in ("squeeze", "none"):
            self.cap(1 - fault.depth if fault.depth else 1 / self.use)
            time.sleep(fault.length)
            self.cap(1 / self.use)
        else:
            end = harms.cause(fault, self.cluster, hit, witness)
            time.sleep(fault.length)
            end()
        span.ended = time.time()
        with (self.cluster.folder / "problems.log").open("a") as log:
            while (passed := time.time() - span.ended) < after:
                status = witness.status()
                print(*span.case, f"{passed:.1f} s:", status and status["problems"], file=log)
                span.leaders |= {status["leader"]} if status else set()
                if not testbed.is_whole(status):
                    span.whole_after = None
                elif span.whole_after is None:
                    span.whole_after = passed
                time.sleep(0.5)
        span.over = time.time()
        for node, earlier in before.items():
            span.counts += node.metrics() - earlier
        print(*span.case, "MB:", ", ".join(sent(span.counts)), file=sys.stderr)
        print(*span.case, *(f"{name} {span.counts['starling_' + name]:.0f}" for name in COUNTED), file=sys.stderr)
        return span

    def run(self, faults: list[Fault], options: list[str]) -> bool:
        """Prints a row for each fault, and returns whether all answers were right."""
        seconds = NEED_SECONDS + CALM_SECONDS + sum(fault.length + self.after + 1 for fault in faults)
        parser = argparse.ArgumentParser(allow_abbrev=False)
        parser.add_argument("--warmup", type=int, default=60)
        known, others = parser.parse_known_args(options)
        load = Load(self.cluster, seconds, ["--warmup", str(known.warmup), *others])
        load.measuring.wait()
        self.need = self.resource.need(self.cluster.nodes, NEED_SECONDS)
        print(f"The busiest node needs {self.need / self.resource.per_unit:.3g} {self.resource.unit}.", flush=True)
        leaders = {(self.cluster.nodes[0].status() or {}).get("leader")}
        spans = [self.suffer(Fault("none", [], None, 0), CALM_SECONDS)]
        spans += [self.suffer(fault, self.after) for fault in faults if not load.measured.is_set()]
        self.cap(100)
        if not (figures := load.figures()):
            return False
        table = common.Table("Fault", "Depth", "Length s", "Applied meanwhile %", "Applied after %", "Fresh after s",
                             "City-seconds", "Whole after s", "New leaders")
        for span in spans:
            meanwhile, after = tenths(figures, span.began, span.ended), tenths(figures, span.ended, span.over)
            fresh = max([span.ended, *(tenth.end for tenth in after if tenth.unapplied or tenth.stale)])
            table.add(*span.case, percent(meanwhile), percent(after),
                      fresh - span.ended if fresh < span.over - 1 else None,
                      sum(tenth.stale for tenth in meanwhile + after) / 10, span.whole_after,
                      len(span.leaders - leaders))
            leaders = span.leaders
        print(table, f"{figures['wrong']} of {figures['checked']} answers were wrong.", sep="\n")
        return figures["wrong"] == 0 and not figures.get("countFailed")


def sent(counts: collections.Counter[str]) -> list[str]:
    pattern = r'sent_bytes_total.kind="(\w+)",traffic="(\w+)"'
    found = ((re.search(pattern, series), count) for series, count in counts.most_common())
    return [f"{labels[2]} {labels[1]} {count / 1e6:.0f}" for labels, count in found if labels and count >= 1e6]


def tenths(figures: dict, began: float, ended: float) -> list[Tenth]:
    """Those that end between these times."""
    shares = zip(figures["unappliedPerMilleByTenth"], figures["stalePerMilleByTenth"])
    whole = (Tenth(figures["window"][0] / 1000 + number / 10, unapplied / 1000, stale / 1000)
             for number, (unapplied, stale) in enumerate(shares, 1))
    return [tenth for tenth in whole if began < tenth.end <= ended]


def percent(some: list[Tenth]) -> float | str:
    """Of the writes that were due then, those that ever applied."""
    return 100 - 100 * sum(tenth.unapplied for tenth in some) / len(some) if some else ""
