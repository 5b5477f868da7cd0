# Discovery, reloading, and why a target is down

> Current. Service discovery within the collector's budget, reloading, and why a target is down.

A real `prometheus.yml` did not start a collector, nothing could reload it, and nobody could say why a target was down.
We link Prometheus's own DNS, HTTP, Consul and Kubernetes discovery into the one binary, and send scrape errors beside the log and not through it.
A collector that watches 110 pods is 28 MiB resident and takes 0.3% of a core, against a budget of 30 MB and 0.5%, but it needs a container of more than 48 MB.

## What the Kubernetes client costs

We guessed that it would break the budget, and meant to put discovery in a second process. It did not, so that was never built.
Four collectors ran side by side for seven minutes, each scraping 189 series of a node exporter every 6 s, with no plan. CPU is for the last 400 s.

| collector | private memory | pages of the binary | CPU |
| --- | --- | --- | --- |
| before | 13.0 MiB | 24.4 MiB | 0.24% |
| static targets | 15.0 MiB | 26.7 MiB | 0.25% |
| DNS, from dnsmasq | 15.2 MiB | 28.9 MiB | 0.24% |
| Kubernetes, 110 pods of which one is scraped | 16.8 MiB | 24.3 MiB | 0.26% |

An earlier, shorter run of the first two gave 10.3 and 12.3 MiB private, but 28 and 42 MiB of the binary's pages. Those are clean, and the kernel maps and drops them as it likes.
So by resident size the collector was far over its budget, which the next section mends. The binary grew from 54 to 94 MB, or 66 MB stripped.
Each kind of discovery brings its own client, so the other two dozen are left out.

Kubernetes's API server and Consul's agent were not to be had. Their real clients are tested against a small server that gives their replies.

## The binary's pages count too

We had said that the binary's pages do not matter, because the kernel can drop them. In a cgroup of 30 MB the collector then took 70 to 85% of a core, reading them back.
It uses little of the binary, but the machine read ahead by 8 MiB, and starting up touches every package. So a collector now tells the kernel not to read ahead in its binary,
and after a minute gives back what it has read so far. About a thousand pages are then read again, once.

Each of these scraped 205 series of a node exporter every 6 s, with a plan of 80 queries, from a copy of the binary of its own. Kubernetes had 110 pods. Figures are the range over the runs, which lasted 4 to 11 minutes, on two machines.

| discovery | resident before | resident now | of which private | charged to its cgroup, before and now | CPU |
| --- | --- | --- | --- | --- | --- |
| static | 56 to 60 MiB | 22 to 24 MiB | 14 to 15 MiB | 68 MB, and 36 to 42 | 0.25 to 0.33% |
| Kubernetes | not run | 28 MiB | 17 MiB | 43 to 47 MB now | 0.28 to 0.33% |
| all five kinds at once | 66 MiB | 32 to 33 MiB | 19 to 20 MiB | 80 MB, and 48 to 52 | 0.28 to 0.31% |

**With all five at once it is 4 MB over, and under a hard limit of 30 MB it still thrashes.** Under 48 MB it takes 1% of a core. A cgroup is charged for some 15 MB of cached pages that
the process has not mapped. Our guess is that they belong to large blocks of the page cache, of which one page is in use. `GOGC=50` saved 2 MiB more, and we left it, as a central collector would pay for it in CPU.
The next idea is a binary for the collector alone, without the server's code between its own.

## Reloading

Prometheus marks a removed target's series stale, but not those of a removed job, whose loops it cancels. A collector would then have waited for them, and been
named in every answer. So a deleted job stays in the scrape manager, with no targets. A change of `external_labels` renames every series without ending the old, and is refused.

## Errors

| way for an error to reach the servers | why not |
| --- | --- |
| as a label of a series | Errors quote port numbers and times, so each scrape could make a series, and `{job="x"}` would differ from Prometheus |
| in the batch, and so the roster | It changes three formats, for text that no answer depends on |
| every collector reports all its targets | 40,000 hosts would send 1,300 requests a second to say that all is well |
| **only failing targets are reported, to one server, which keeps them for 105 s** | chosen |

Which targets there are, and their health, comes from `up`, which is certified and covers pushing Prometheus servers too. The reports only add the text, so a lost one cannot hide a failure.

## One token for a host

Prometheus names a target `host:port`, so each exporter is a producer. Making the producer the host would have changed labels, or needed a second label on every series.
A host's token now covers its name with any port. Nothing else had to change, since one collector could already hold many producers.
