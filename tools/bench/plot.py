"""Draws dashboard p99 against query load as an SVG, from the table that `run` prints.

    python3 plot.py <TABLE >SVG

Each target is a line. Of the table it needs only the columns "target", "queries/s" and "p99 ms".
"""

import math
import sys

WIDTH, HEIGHT, LEFT, TOP, RIGHT, BOTTOM = 720, 420, 80, 20, 20, 50
LOADS, DELAYS = (25, 15_000), (5, 10_000)
COLOURS = ["#1b6ca8", "#c2410c", "#4d7c0f", "#7e22ce"]


def share(value, ends):
    return math.log(value / ends[0]) / math.log(ends[1] / ends[0])


def x(load):
    return round(LEFT + share(load, LOADS) * (WIDTH - LEFT - RIGHT))


def y(delay):
    return round(HEIGHT - BOTTOM - share(delay, DELAYS) * (HEIGHT - TOP - BOTTOM))


def text(left, top, words, anchor="middle", colour="#333", more=""):
    print(f'<text x="{left}" y="{top}" text-anchor="{anchor}" fill="{colour}"{more}>{words}</text>')


def read(table):
    head, _, *rows = [[cell.strip() for cell in line.split("|")] for line in table if line.startswith("|")]
    lines = {}
    for row in (dict(zip(head, cells)) for cells in rows):
        if row.get("p99 ms"):
            load, delay = (float(row[name].replace(",", "")) for name in ("queries/s", "p99 ms"))
            lines.setdefault(row["target"], []).append((x(load), y(delay)))
    return lines


def axes():
    for delay, name in [(10, "10 ms"), (100, "100 ms"), (1000, "1 s"), (10_000, "10 s")]:
        print(f'<path d="M{LEFT} {y(delay)}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        text(LEFT - 8, y(delay) + 4, name, "end")
    for load in (30, 100, 300, 1000, 3000, 10_000):
        print(f'<path d="M{x(load)} {TOP}V{HEIGHT - BOTTOM}" stroke="#ddd"/>')
        text(x(load), HEIGHT - BOTTOM + 18, f"{load:,}")
    text((LEFT + WIDTH) // 2, HEIGHT - 8, "queries a second")
    text(-HEIGHT // 2, 16, "p99 of a whole dashboard", more=' transform="rotate(-90)"')


def main():
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">')
    print(f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>')
    axes()
    for i, (name, points) in enumerate(read(sys.stdin).items()):
        colour = COLOURS[i % len(COLOURS)]
        print(f'<polyline points="{" ".join(f"{a},{b}" for a, b in points)}" fill="none" stroke="{colour}" stroke-width="2"/>')
        for a, b in points:
            print(f'<circle cx="{a}" cy="{b}" r="4" fill="{colour}"/>')
        text(WIDTH - RIGHT - 10, TOP + 20 * (i + 1), name, "end", colour)
    print("</svg>")


main()
