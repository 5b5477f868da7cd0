"""Records one machine of a cluster and its Vouch process until it is stopped, for where.py.

    python3 tools/bench/record.py FOLDER PORT

It writes the machine's counters each second, the process's metrics every 5 s, and its goroutines and a CPU profile
every 10 s, and its heap each minute. Files and lines carry the Unix time at which they began. With a PORT of 0 it
records the machine alone.
"""

import gzip
import json
import pathlib
import re
import sys
import threading
import time
import urllib.request

PROFILE_SECONDS = 10
TICKS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
DISK = re.compile(r"(vd|sd|xvd)[a-z]+|nvme\d+n\d+")

folder, port = pathlib.Path(sys.argv[1]), int(sys.argv[2])


def rows(path):
    return [line.replace(":", " ").split() for line in pathlib.Path(path).read_text().splitlines()]


def get(path):
    with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=3 * PROFILE_SECONDS) as reply:
        return reply.read()


def append(name, now, values):
    with open(folder / name, "a") as file:
        print(json.dumps({"at": now, **values}), file=file)


def machine(now):
    disks = [row for row in rows("/proc/diskstats") if DISK.fullmatch(row[2])]
    links = [row for row in rows("/proc/net/dev")[2:] if row[0] != "lo"]
    tcp = dict(zip(*[row[1:] for row in rows("/proc/net/snmp") if row[0] == "Tcp"]))
    append("machine.jsonl", now, {
        "resent": int(tcp["RetransSegs"]),
        "dropped": sum(int(row[4]) + int(row[12]) for row in links),
        **dict(zip(TICKS, map(int, rows("/proc/stat")[0][1:]))),
        "written": sum(int(row[9]) for row in disks) * 512,
        "disk_busy_ms": max((int(row[12]) for row in disks), default=0),
        "sent": max((int(row[9]) for row in links), default=0),  # A tunnel's bytes pass two links.
    })


def metrics(now):
    lines = [line.rpartition(" ") for line in get("/metrics").decode().splitlines() if not line.startswith("#")]
    append("metrics.jsonl", now, {name: float(value) for name, _, value in lines if "_bucket{" not in name})


def goroutines(now):
    (folder / f"goroutines-{now:.0f}.txt.gz").write_bytes(gzip.compress(get("/debug/pprof/goroutine?debug=1")))


def heap(now):
    (folder / f"heap-{now:.0f}.pprof").write_bytes(get("/debug/pprof/heap"))


def profile(now):
    (folder / f"cpu-{now:.0f}.pprof").write_bytes(get(f"/debug/pprof/profile?seconds={PROFILE_SECONDS}"))


def repeat(record, every):
    while True:
        began = time.time()
        try:
            record(began)
        except OSError:  # The process has not started, or has been killed.
            pass
        time.sleep(max(0, began + every - time.time()))


folder.mkdir(parents=True, exist_ok=True)
if port:
    for job in (metrics, 5), (goroutines, PROFILE_SECONDS), (profile, PROFILE_SECONDS), (heap, 60):
        threading.Thread(target=repeat, args=job, daemon=True).start()
repeat(machine, 1)
