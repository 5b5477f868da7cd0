# The web page

> Current. The web page.

The page has to come from `go build` alone, load nothing from elsewhere, and stay usable with 40,000 hosts.
We wrote our own chart and editor, and the server groups and pages whatever is large.
The overview of that fleet is 7.5 kB and takes 36 ms, where the plain list is 7.1 MB and takes 244.

## Without uPlot and codemirror-promql

Four things were asked for: these two libraries; that `go build` alone gives the page; that it loads nothing from
elsewhere; and that we commit nothing fetched, nor a script that builds it. All four hold only if the libraries come
as Go modules that embed them.

| way | outcome |
| --- | --- |
| commit the bundles, or a script that makes them | against the fourth, and a script against the second too |
| a CDN | against the third |
| the Prometheus module, which we already need | has codemirror-promql only as TypeScript, without CodeMirror, and its UI has no built files |
| a Go module made to carry either library | none found. Programs embed their own copies, mostly unexported |
| `github.com/bkuberek/codeatc/web`, an unrelated program that exports its copy of uPlot | v0.44.1 could not be had. It would also have put a stranger's script on a page that holds tokens |

So **the page uses neither library**, which departs from what was asked. The chart is SVG (`parts/chart.js`, `plot.js`,
`scale.js`), and the editor is a textarea over a coloured copy (`editor.js`, `promql.js`).

What it costs: SVG is no way to draw thousands of series, so a query shows 200 and says so. The editor has no grammar,
no function documentation and no bracket matching, and its list opens under the box, not at the caret's line. Its
words come from the linked parser's tables and its errors from `format_query`, so it cannot disagree with the server.
If bundles may be committed one day, `Chart` and `Editor` are the two classes to replace; pages use only their
`element`, `show` and `value`.

## Large fleets are grouped and paged on the server

One server on 3 cores of a busy machine (load average about 70 on 32 cores), with 40,000 producers of one series each,
pushing every 15 s, 105 of them absent:

| | reply | request: median of 21 (range) | from navigating to the first row, 7 loads |
| --- | --- | --- | --- |
| the existing `/api/v1/fleet` | 7.1 MB | 244 ms, once | |
| `fleet/overview`, by 400 depots | 7.5 kB | 36 ms (26 to 63) | 128 to 239 ms |
| by instance: 40,000 groups | 7.2 kB | 74 ms (52 to 108) | 192 to 235 ms |

With 20,000 rules and no samples, five requests each: `/api/v1/rules` is 5.8 MB in 68 to 133 ms, `alerts/overview` 7.9 kB in 7 to
11 ms, and `plan/definitions`, over 20,000 slices, 35 to 53 ms. Nothing is cached, so each open Fleet tab costs
that much every 2 s while it is in sight. What that does to the tail of dashboards has not been measured.

## Verify compares in the browser

`vouch verify` asks for a new summary answer and checks that. A person wants the numbers on the screen checked, so the
page asks only for the exact answer at their cut, and compares the two itself. That repeats 30 lines of `verify` in
another language; in return the server is not its own judge. The page never asks for rank bounds, the hard case.

## The demo is a port of `vouch up`

A hidden server flag would have kept the address at 9090, but would have put the controls in every server. Instead
`up` serves the page with one file replaced, and passes the API on without a certificate of its own.

A depot is cut off below the real collector, in its HTTP transport. Pausing the process was simpler, but a paused
host has no samples to catch up with, and the gap filling is the point.

## Found by looking

- The page first hid every warning that begins with "Vouch:", as a repeat of the certificate. That hid "beyond the
  retention" and "reads past the watermark" under a green "Complete". It now hides just the two sentences that do repeat.
- A server without a majority showed "0 records" of lag, since it had heard of nothing newer. Lag is now unknown unless
  some copy is in touch with the log.
- `up` over 40,000 hosts said "100 of 500 series": two limits, one on top of the other. There is now one.
- "Complete up to 18:45:25, 3 s ago" stayed on the screen for as long as the tab did. It now compares with the time asked about.
- Twice, a reply through the demo's proxy was cut short with "use of closed network connection". That fits net/http closing a
  request's body while the transport still reads it, so the proxy now reads the body first. 9,000 requests did not reproduce
  it before the change, so the cause is inferred, and no test guards it.
- A 401 that offers basic auth makes a browser put up its own dialog, even for a script. Scripts are now offered bearer tokens only.
  That also keeps a token out of the browser's store of passwords that it sends by itself, where another site's form could use it.

## Marking the steps that lack a host

A group may lack one host, so a line could dip from 60 to 38 and look solid. The certificate names the host, but not the lines and steps that it is behind.
The server could list those, at a cost to every answer and to the API. Instead the page asks again at the same cut with `min_coverage=1`, only if somebody is named, and rings the points that go.
That follows the server's rule: only steps inside the missing time count, and not later ones whose windows reach into it, nor those after a host is presumed down. The caption says the first.

## Links, floods and the runbook

- A copied link had only the end of the graph, so an answer that had been short of it grew. It now has each query's cut, and the watermark for when that has expired.
- Series kept every value of every label, and was refused in just the flood that it is for. It now keeps hashes, but for metrics and producers. On a server of 512 MiB it counts 420,000 series with an ID in 0.7 s, and 76,000 with labels of 1.5 KB, which fill the server, in 0.7 s. If it is refused all the same, the tab shows `/api/v1/usage`.
- The runbook's links led to pages that the binary lacked. It now has the whole manual, and goldmark renders it for a browser. Links to the rest of the repository become plain text.
