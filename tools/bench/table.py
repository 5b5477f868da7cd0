"""Prints one line for each stage of the judge's reports in the given folders."""

import json
import pathlib
import sys

COLUMNS = ["target", "queries/s", "cores", "RSS MiB", "dashboard p50 ms", "p99 ms", "ack p99 ms",
           "worst minute ms", "of all ms", "recovered s", "page p99 s", "pages lost, false", "watermark p99 s", "from summaries", "failed queries", "checked"]


def figure(value, unit=1):
    if value is None:
        return ""
    return "never" if value >= 1e9 else f"{value / unit:.1f}"


def row(target, stage):
    def spread(name, quantile, unit=1):
        return figure((stage["spreads"] or {}).get(name, {}).get(quantile), unit)

    def tally(table):
        return ", ".join(f"{n} {what}" for what, n in sorted(counts.get(table, {}).items()))

    counts = stage["counts"] or {}
    recurring = [counts.get("source_" + kind, {}) for kind in ("panel", "rule")]
    answered = sum(sum(c.values()) for c in recurring)
    summaries = f"{sum(c.get('summary', 0) for c in recurring) / answered:.2%}" if answered else ""
    worst, ruler = stage["worst_minute"], stage.get("ruler")
    pages = [figure(ruler["page_delay_ms"]["p99"], 1000), f"{ruler['pages_lost']}, {ruler['pages_false']}"] if ruler else ["", ""]
    return [target, f"{stage['queries_per_second']:.0f}", f"{stage['cpu_seconds'] / stage['seconds']:.2f}",
            f"{stage['peak_rss_mib']:.0f}", spread("dashboard_ms", "p50"), spread("dashboard_ms", "p99"),
            spread("push_ack_ms", "p99"), figure(worst["dashboard_p99_ms"]), figure(worst["all_dashboard_p99_ms"]),
            figure(stage["recovered_after_s"]), *pages, spread("watermark_age_ms", "p99", 1000), summaries,
            tally("failures"), tally("checked_uniform")]


def main():
    rows = [COLUMNS, ["---"] * len(COLUMNS)]
    for folder in map(pathlib.Path, sys.argv[1:]):
        target = (folder / "target").read_text().strip()
        if not (folder / "report.json").exists():
            rows.append([target, "no report"])
            continue
        report = json.loads((folder / "report.json").read_text())
        rows += [row(target, stage) for stage in report["stages"]]
        if report["wrong"]:
            rows.append([target, f"{report['wrong']} WRONG"])
    for cells in rows:
        print("| " + " | ".join(cells) + " |")


main()
