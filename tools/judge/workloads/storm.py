#!/usr/bin/env python3
"""Makes a bad day of what rush.py writes: python3 storm.py < rush.yaml > storm.yaml.

A quarter of the fleet limps from 30 s, and is dark from 45 s. Nobody looks until 85 s, so the cost of absence shows by itself.
Its backlog comes at 195 s, in the rush, and a server dies for good just then."""
import re
import sys

DARK = "region-2", "region-3"
LATER = 65  # seconds by which the rush is put off

rush = sys.stdin.read()
rush = rush[rush.index("seed:"):].replace("duration: 4m", "duration: 5m", 1)
day, events = rush.split("- {kind: cutoff, match: {region: region-2}, at: 10s, for: 150s}\n\nevents:\n")

print("# Written by storm.py. It is rush.yaml with a quarter of the fleet dark, its backlog and a server's death.")
print(day, end="")
for region in DARK:
    print(f"- {{kind: late, match: {{region: {region}}}, at: 30s, for: 15s, share: 0.15, delay: {{dist: lognormal, median: 6, sigma: 0.8, max: 45}}}}")
    print(f"- {{kind: cutoff, match: {{region: {region}}}, at: 45s, for: 150s}}")
print("\nevents:")
lines = [(int(at) + LATER, rest) for at, rest in re.findall(r"at: (\d+)s, (.*)", events)] + [(197, "do: kill, target: server}")]
for at, rest in sorted(lines):
    print(f"- {{at: {at}s, {rest}")
