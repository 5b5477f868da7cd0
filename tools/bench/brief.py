"""Sums up a run of tools/bench/run in under 2,000 characters, or says how far it got if it left no report.

    python3 tools/bench/brief.py [--short] OUT/0...

With --short, the spreads and the timeline are left out. Profiles are summed over all processes, and what a library
spends counts for the function of ours that called it.
"""

import json
import pathlib
import re
import subprocess
import sys

NEVER = 1e9
TIMELINE_COLUMNS = 21
SPREADS = ["dashboard_ms", "push_ack_ms", "rule_overdue_ms", "query_lag_ms"]
PROFILE_ROWS = 20
HEAP_ROWS = 5
OURS = "/internal/(storage|query|server|log|wire|ruler|promql|collector|sched|team)|runtime.gcBgMarkWorker$|runtime.mcall$"
MILESTONE = re.compile(r"\d\d:\d\d:\d\d ")


def figure(value, unit=1):
    if value is None:
        return "-"
    if value >= NEVER:
        return "inf"
    value /= unit
    return f"{value:.0f}" if value >= 20 else f"{round(value, 1):g}"


def last_lines(path, count):
    return [line[-200:] for line in path.read_text().splitlines()[-count:]]


def progress(folder):
    log = folder / "judge.log"
    milestones = [line[:110] for line in log.read_text().splitlines() if MILESTONE.match(line)]
    return ["NO REPORT", *milestones[:8], *last_lines(log, 1), *last_lines(folder / "target.log", 2)]


def verdict(report):
    audit = report.get("audit") or {}
    yield (f"preload {report['preload_seconds']:.0f}s; wrong {report['wrong']}, lost {audit.get('lost')}, "
           f"duplicated {audit.get('duplicated')}, never acked {report['scrapes_never_acknowledged']}")
    for problem in (report["problems"] or [])[:1]:
        yield str(problem)[:400]


def headline(stage):
    seconds, worst, counts = stage["seconds"], stage["worst_minute"], stage["counts"] or {}
    yield (f"{stage['cpu_seconds'] / seconds:.2f} cores (judge {stage['judge_cpu_seconds'] / seconds:.1f}), "
           f"{stage['peak_rss_mib'] / 1024:.2f} GiB, ingest {stage['ingest_share']:.1%}")
    yield (f"worst minute: open {figure(worst['dashboard_p99_ms'])} ms ({worst['bad_share']:.1%} bad), "
           f"all {figure(worst['all_dashboard_p99_ms'])} ({worst['all_bad_share']:.1%}), "
           f"stale {figure(worst['staleness_p50_ms'], 1000)}s; recovered {figure(stage['recovered_after_s'])}s")
    if ruler := stage.get("ruler"):
        yield f"pages p99 {figure(ruler['page_delay_ms']['p99'], 1000)}s, lost {ruler['pages_lost']}, false {ruler['pages_false']}"
    for table in ("dashboards", "failures", "checked_uniform"):
        commonest = sorted(counts.get(table, {}).items(), key=lambda item: -item[1])[:6]
        yield f"{table}: " + ", ".join(f"{n} {what}" for what, n in commonest)


def details(stage):
    spreads = stage["spreads"] or {}
    ready = [f"{what} {figure(spreads.get(what + '_ready_ms', {}).get('max'), 1000)}s" for what in ("plan", "rules")]
    yield "ready: " + ", ".join(ready)
    by_process = sorted((stage.get("cpu_seconds_by_process") or {}).items())
    yield "cores by process: " + " ".join(figure(cpu, stage["seconds"]) for _, cpu in by_process)
    present = [name for name in SPREADS if name in spreads]
    yield "p50/p99: " + ", ".join(f"{name} {figure(spreads[name]['p50'])}/{figure(spreads[name]['p99'])}" for name in present)

    timeline = stage["timeline"]
    width = -(-len(timeline) // TIMELINE_COLUMNS)
    columns = [timeline[i:i + width] for i in range(0, len(timeline), width)]
    yield f"worst 10 s of each {10 * width}:"
    for label, key, unit in [("p50", "dashboard_p50_ms", 1), ("p99", "dashboard_p99_ms", 1), ("failed", "failed", 1),
                             ("owed/1000", "scrapes_owed", 1000), ("cores", "cores", 1)]:
        yield f" {label} " + " ".join(figure(max(bucket.get(key, 0) for bucket in column), unit) for column in columns)


def top(files, *flags):
    """Yields each function's name, its own percentage and that with its callees."""
    command = ["go", "tool", "pprof", "-top", "-nodecount=150", f"-show={OURS}", *flags, *files]
    table = subprocess.run(command, capture_output=True, text=True).stdout.partition("cum%\n")[2]
    for line in table.splitlines():
        _, own, _, _, cumulative, function, *_ = line.split()
        name = re.sub(r"\(.*\)\.|\.func.*", "", function.split("[")[0].split("/")[-1])
        yield name[:22], round(float(own[:-1])), round(float(cumulative[:-1]))


def costliest(files, rows):
    return ", ".join([f"{name} {own}" for name, own, _ in top(files)][:rows])


def costliest_with_callees(files, rows):
    # Functions that cost nearly the same mostly wrap each other, so only the last is kept.
    innermost = {cumulative // 3: f"{name} {cumulative}" for name, _, cumulative in top(files, "-cum")}
    return ", ".join(list(innermost.values())[:rows])


def profiles(folder):
    moments = sorted({path.name.split("-")[1] for path in folder.glob("cpu-*.pprof")}, key=int)
    if moments:
        yield "heap%: " + costliest(folder.glob(f"heap-{moments[-1]}-*.pprof"), HEAP_ROWS)
    for moment in moments:
        files = list(folder.glob(f"cpu-{moment}-*.pprof"))
        rows = PROFILE_ROWS // len(moments)
        yield f"CPU% at {moment}s: {costliest(files, rows)}"
        yield f" with callees: {costliest_with_callees(files, rows)}"


def brief(folder, short):
    if not (folder / "report.json").exists():
        return [*profiles(folder), *progress(folder)]
    report = json.loads((folder / "report.json").read_text())
    lines = list(profiles(folder))
    for stage in report["stages"] or []:
        if not short:
            lines += details(stage)
        lines += headline(stage)
    return [*lines, *verdict(report)]


def main():
    for argument in sys.argv[1:]:
        if argument != "--short":
            print(*brief(pathlib.Path(argument), "--short" in sys.argv), sep="\n")


main()
