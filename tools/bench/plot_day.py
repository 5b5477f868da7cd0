"""Draws runs of the bad day as an SVG: the dashboards that failed, and the p99 of all, in each 10 s.

    python3 plot_day.py <JOURNAL_ENTRY >SVG

It reads the table rows of the form "| BUILD RUN | failed | 0 | 12 | ...", and the same with "p99", in which "inf" means
that over 1% failed. The figures are `failed` and `all_dashboard_p99_ms` of the judge's timeline. A build has one colour.
"""

import math
import sys

WIDTH, HEIGHT, LEFT, RIGHT = 720, 500, 70, 20
PANEL, FAILED_TOP, P99_TOP = 160, 70, 290
DAY, BUCKET = 220, 10
FASTEST, SLOWEST, FAILING = 10, 10_000, 40_000
COLOURS = ["#c2410c", "#1b6ca8", "#4d7c0f"]
EVENTS = [(20, "a region goes dark"), (60, "the rush is on"), (140, "the backlog comes, and a server dies")]


def x(seconds):
    return round(LEFT + seconds / DAY * (WIDTH - LEFT - RIGHT))


def text(left, top, words, anchor="start", colour="#333"):
    print(f'<text x="{left}" y="{top}" text-anchor="{anchor}" fill="{colour}">{words}</text>')


def read(lines):
    """Yields the build, the figure's name and its values, for each row of a timeline."""
    for line in lines:
        cells = [cell.strip() for cell in line.strip().strip("|").split("|")]
        if len(cells) > 2 and cells[1] in ("failed", "p99"):
            yield cells[0].rpartition(" ")[0], cells[1], [float(cell) for cell in cells[2:]]


def panel(top, title, ticks, share, runs):
    def y(value):
        return round(top + PANEL * (1 - share(value)))

    text(LEFT, top - 12, title)
    for value, name in ticks:
        print(f'<path d="M{LEFT} {y(value)}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        text(LEFT - 8, y(value) + 4, name, "end")
    for at, _ in EVENTS:
        print(f'<path d="M{x(at)} {top}v{PANEL}" stroke="#999" stroke-dasharray="3"/>')
    for colour, values in runs:
        points = " ".join(f"{x((i + 0.5) * BUCKET)},{y(value)}" for i, value in enumerate(values))
        print(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2" opacity="0.8"/>')


def delay_share(delay):
    drawn = FAILING if delay == math.inf else min(max(delay, FASTEST), FAILING)
    return math.log(drawn / FASTEST) / math.log(FAILING / FASTEST)


def main():
    rows = list(read(sys.stdin))
    colours = dict(zip(dict.fromkeys(build for build, _, _ in rows), COLOURS))
    failed, p99 = ([(colours[build], values) for build, name, values in rows if name == wanted] for wanted in ("failed", "p99"))
    most = 500 * max(1, math.ceil(max(max(values) for _, values in failed) / 500))

    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">')
    print(f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>')
    for i, (build, colour) in enumerate(colours.items()):
        text(LEFT + 110 * i, 24, f"&#9632; {build}", colour=colour)
    panel(FAILED_TOP, "Dashboards that failed without excuse, in each 10 s",
          [(n, f"{n:,}") for n in range(0, most + 1, 500)], lambda n: n / most, failed)
    panel(P99_TOP, "p99 of all dashboards, in each 10 s",
          [(FASTEST, "10 ms"), (100, "100 ms"), (1000, "1 s"), (SLOWEST, "10 s"), (math.inf, "failed")], delay_share, p99)
    for at in range(0, DAY + 1, 20):
        text(x(at), P99_TOP + PANEL + 18, f"{at} s", "middle")
    for at, what in EVENTS:
        text(x(at), P99_TOP + PANEL + 38, what, "middle", "#666")
    print("</svg>")


main()
