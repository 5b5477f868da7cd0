"""Says where the time went in a run on separate machines, as tables in Markdown.

    python3 tools/bench/where.py RUN [NAME:FROM:TO...]

RUN has a folder of record.py for each machine, named server-*, gateway-* or judge. The last also has the judge's
report.json, and `zero`, the Unix time at which it began to measure. The phases are those of bad-day.yaml, unless given.
Any others must have an opening and a backlog among them.
"""

import collections
import gzip
import json
import pathlib
import re
import subprocess
import sys

NEVER = 1e9  # as the judge writes it
BAD_DAY = ["calm:-10:20", "dark:20:45", "opening:45:70", "rush:70:140", "backlog:140:180", "after:180:230"]

# A stack counts for the first kind that any of its functions matches.
WORK = {
    "garbage": r"gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|runtime\.GC$",
    "summaries": r"slabs\.\(\*(crew|Job|Work)\)|\(\*summarizer\)",
    "rules": r"/ruler",
    "exact": r"evaluateRaw|remoteraw\.",
    "queries": r"/query\.|promapi\.|collector/proxy\.",
    "for peers": r"storage/mirror\.|\(\*Store\)\.ServeHTTP",
    "ingest": r"\(\*follower\)|collectorapi\.\(\*handler\)\.[a-z]+$|logwriter|rawstore|/roster|collector/(receive|uplink)",
    "log": r"/internal/log/",
    "HTTP": r"net/http|wire/trunk",
    "waking": r"runtime\.(mcall|schedule)$",
    "other": r"",
}
WAITS = {
    "a repair": r"awaitRepairs",
    "another viewer": r"query\.\S*\.lock\+",
    "the gate": r"admission\.\S*await",
    "an exact slot": r"exact\.\S*acquire",
    "a peer": r"mirror\.|remoteraw\.|dispatch\.\S*[fF]orward",
    "a lease": r"contact\.",
    "a step": r"pause\.",
    "a core": r"",
}

run = pathlib.Path(sys.argv[1])
zero = int((run / "judge/zero").read_text())
phases = [(name, int(start), int(end)) for name, start, end in (phase.split(":") for phase in sys.argv[2:] or BAD_DAY)]


def lines_of(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def change(rows, start, end):
    """Returns a function that sums how fast the counters that match a pattern rose."""
    first, last = (min(rows, key=lambda row: abs(row["at"] - zero - t)) for t in (start, end))
    seconds = max(1, last["at"] - first["at"])
    return lambda pattern: sum(value - first.get(name, 0) for name, value in last.items() if re.fullmatch(pattern, name)) / seconds


def dated(role, kind, start, end):
    return [path for path in run.glob(f"{role}-*/{kind}-*") if start <= int(re.search(r"\d+", path.name)[0]) - zero + 5 < end]


def kind_of(stack, kinds):
    return next(kind for kind, pattern in kinds.items() if re.search(pattern, stack, re.MULTILINE))


def figure(value):
    if value >= NEVER:
        return "fails"
    return f"{value:.1f}" if value < 100 else f"{value:,.0f}"


def table(title, columns):
    names = list(dict.fromkeys(name for column in columns for name in column))
    print(f"\n| {title} | " + " | ".join(f"{name}, {start} s" for name, start, _ in phases) + " |")
    print("| --- " * (len(phases) + 1) + "|")
    for name in names:
        values = [column.get(name, 0) for column in columns]
        if max(values) >= 0.05:
            print(f"| {name} | " + " | ".join(figure(v) for v in values) + " |")


def machines(role, start, end):
    total = collections.Counter()
    folders = list(run.glob(f"{role}-*"))
    for folder in folders:
        if lines_of(folder / "metrics.jsonl")[-1]["at"] < zero + (start + end) / 2:  # A dead server's idle cores are of no use.
            continue
        rate, process = (change(lines_of(folder / name), start, end) for name in ("machine.jsonl", "metrics.jsonl"))
        busy, ours = rate("user|nice|system|irq|softirq") / 100, process("process_cpu_seconds_total")
        total.update({
            "cores: Vouch": ours, "cores: the rest, mostly the network": busy - ours, "cores: taken by the host": rate("steal") / 100,
            "cores: idle, with a disk busy": rate("iowait") / 100, "cores: idle": rate("idle") / 100,
            "MB/s sent": rate("sent") / 1e6, "packets sent again, a second": rate("resent"), "MB/s written": rate("written") / 1e6, "a disk was busy, %": rate("disk_busy_ms") / 10 / len(folders),
        })
    return total


def work(role, start, end):
    files = [path for path in dated(role, "cpu", start, end) if path.stat().st_size]
    traces = subprocess.run(["go", "tool", "pprof", "-traces", "-unit=ms", *files], capture_output=True, text=True).stdout
    spent = dict.fromkeys(WORK, 0.0)
    for milliseconds, stack in re.findall(r"([\d.]+)ms +(.*?)\n-{11}", traces.partition("-" * 11)[2], re.DOTALL):
        spent[kind_of(stack, WORK)] += float(milliseconds)
    cores = machines(role, start, end)["cores: Vouch"]
    return {kind: cores * share / max(1, sum(spent.values())) for kind, share in spent.items()}


def waits(start, end):
    files = dated("server", "goroutines", start, end)
    waiting = dict.fromkeys(WAITS, 0.0)
    for path in files:
        for stack in gzip.decompress(path.read_bytes()).decode().partition("\n")[2].split("\n\n"):
            if "promapi." in stack:
                waiting[kind_of(stack, WAITS)] += int(stack.split()[0]) / len(files)
    return waiting


def until_quiet(pattern, start, end, above):
    """Returns a function that says for how long a server's counter rose faster than above(its rate in calm)."""
    def seconds(rows):
        limit = above(change(rows, -10, 20)(pattern))
        times = [row["at"] - zero for row in rows if start <= row["at"] - zero <= end]
        if not times or times[-1] < end - 10:  # It was killed.
            return None
        busy = [b for a, b in zip(times, times[1:]) if change(rows, a, b)(pattern) > limit]
        return NEVER if times[-1] in busy else max(busy, default=start) - start
    return seconds


def building_the_plan(rows):
    times = [row["at"] for row in rows if row["at"] < zero and row.get("vouch_plan_backfilling")]
    return times[-1] - times[0] + 5 if times else 0


def tails():
    refused = r'vouch_query_failures_total\{reason="(overloaded|stale)"\}'
    opening, backlog = (next(start for name, start, _ in phases if name == wanted) for wanted in ("opening", "backlog"))
    last = min(350, int(lines_of(run / "judge/machine.jsonl")[-1]["at"] - zero) - 10)
    print("\n| seconds until a server, to 5 s | half | 90% | the last | which was last |\n| --- | --- | --- | --- | --- |")
    for what, seconds in {
        "had built the plan": building_the_plan,
        f"stopped refusing the rush, from {opening} s": until_quiet(refused, opening, backlog, lambda _: 2),
        f"took no more samples than in calm, from {backlog} s": until_quiet(r"vouch_shard_samples_total.*", backlog, last, lambda calm: 1.2 * calm),
        f"stopped refusing, from {backlog} s": until_quiet(refused, backlog, last, lambda _: 2),
    }.items():
        ends = [(seconds(lines_of(folder / "metrics.jsonl")), folder.name) for folder in run.glob("server-*")]
        ends = sorted(end for end in ends if end[0] is not None)
        marks = [ends[(len(ends) - 1) // 2], ends[int(0.9 * len(ends)) - 1], ends[-1]]
        print(f"| {what} | " + " | ".join("never" if end >= NEVER else f"{end:.0f}" for end, _ in marks) + f" | {ends[-1][1]} |")


def dashboards(start, end):
    timeline = json.loads((run / "judge/report.json").read_text())["stages"][0]["timeline"]
    buckets = [bucket for bucket in timeline if start <= bucket["from_s"] + 5 < end]
    total = max(1, sum(bucket["dashboards"] for bucket in buckets))
    return {
        "failed, %": 100 * sum(bucket["failed"] for bucket in buckets) / total,
        "rightly incomplete, %": 100 * sum(bucket["excused"] for bucket in buckets) / total,
        "p50 in the worst 10 s, ms": max(bucket["dashboard_p50_ms"] for bucket in buckets),
        "p99 of those open all along, ms": max(bucket["dashboard_p99_ms"] for bucket in buckets),
        "p99 of all, ms": max(bucket["all_dashboard_p99_ms"] for bucket in buckets),
        "scrapes not yet acknowledged, thousands": max(bucket["scrapes_owed"] for bucket in buckets) / 1000,
    }


def by_phase(function, *args):
    return [function(*args, start, end) for _, start, end in phases]


if (run / "judge/report.json").exists():  # A judge that was stopped has left none.
    table("dashboards", by_phase(dashboards))
for role in "server", "gateway":
    table(f"all {role}s", by_phase(machines, role))
    table(f"the {role}s' cores, by work", by_phase(work, role))
table("queries on a server that wait for", by_phase(waits))
tails()
