"""Prints an SVG of dashboard p99 against query load, with a line for each NAME=REPORT.json."""

import json
import math
import sys

WIDTH, HEIGHT, LEFT, TOP, RIGHT, BOTTOM = 720, 400, 70, 20, 20, 50
LOADS, DELAYS = (50, 15_000), (1, 60_000)
COLOURS = ["#1b6ca8", "#c2410c", "#4d7c0f", "#7e22ce"]


def share(value, ends):
    return math.log(value / ends[0]) / math.log(ends[1] / ends[0])


def x(load):
    return round(LEFT + share(load, LOADS) * (WIDTH - LEFT - RIGHT))


def y(delay):
    return round(HEIGHT - BOTTOM - share(delay, DELAYS) * (HEIGHT - TOP - BOTTOM))


def text(left, top, words, anchor="middle", colour="#333"):
    print(f'<text x="{left}" y="{top}" text-anchor="{anchor}" fill="{colour}">{words}</text>')


def main():
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">')
    print('<rect width="100%" height="100%" fill="white"/>')
    for delay, name in [(1, "1 ms"), (10, "10 ms"), (100, "100 ms"), (1000, "1 s"), (10_000, "10 s")]:
        print(f'<path d="M{LEFT} {y(delay)}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        text(LEFT - 8, y(delay) + 4, name, "end")
    for load in (100, 300, 1000, 3000, 10_000):
        print(f'<path d="M{x(load)} {TOP}V{HEIGHT - BOTTOM}" stroke="#ddd"/>')
        text(x(load), HEIGHT - BOTTOM + 18, f"{load:,}")
    text(WIDTH / 2, HEIGHT - 8, "queries a second, against the p99 of a whole dashboard")
    for i, argument in enumerate(sys.argv[1:]):
        name, path = argument.split("=")
        with open(path) as report:
            stages = [s for s in json.load(report)["stages"] if "dashboard_ms" in (s["spreads"] or {})]
        points = [(x(s["queries_per_second"]), y(s["spreads"]["dashboard_ms"]["p99"])) for s in stages]
        colour = COLOURS[i % len(COLOURS)]
        print(f'<polyline points="{" ".join(f"{a},{b}" for a, b in points)}" fill="none" stroke="{colour}" stroke-width="2"/>')
        for a, b in points:
            print(f'<circle cx="{a}" cy="{b}" r="4" fill="{colour}"/>')
        text(LEFT + 10, TOP + 18 * (i + 1), name, "start", colour)
    print("</svg>")


main()
