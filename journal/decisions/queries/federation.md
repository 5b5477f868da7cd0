# Federation, CORS and the rest of Prometheus's routes

> Current. `/federate` fails when a count of its series would be refused, and otherwise names what it lacks in series of its own. CORS is for reads from listed origins.

## The problem

A design review found that `/federate`, `parse_query`, `alertmanagers`, `targets/metadata` and `status/runtimeinfo` got a bare 404, and that no web page could call the API. A regional cluster could not feed a global Prometheus.
A scraper reads no warning and no header, and a series that a scrape lacks looks like one that has ended. So a plain `/federate` would let missing pass for absent.

## Options for `/federate`

Only the last was built. On two cores, shared with its gateway, it gave 100,000 series of one sample each in 0.5 s as text (three runs), and 0.7 s as protobuf (one).

| option | why not, or why |
| --- | --- |
| Refuse if any producer is missing, as remote read does | One dead host of thousands would stop the whole region's scrape for 15 minutes. An operator met just that with remote read. |
| Serve what there is, with a gauge of the missing | With half a region dark, the global sum halves and the scrape looks well. |
| Serve an instant query's result | It is certified, but has the time of the evaluation in place of the samples'. Rates downstream would jitter. |
| **Ask `count(a or b ...)`, and read the newest samples at that answer's cut and watermark** | Chosen. No rule of coverage is written twice, and a histogram in two selectors is not torn. It reads the series twice. |

A refusal fails the scrape, so `up` is 0 downstream. Otherwise `vouch_federate_clean`, `_absent_producers` and `_absent{producer,state}` come along. A sum downstream is then partial within `min_coverage`, as one in Vouch is, and only those series say so.
The text format cannot hold a native histogram. Prometheus leaves those out in silence, and we count them in `vouch_federate_left_out_series`.

The first version passed on the query's refusal, which says to look in the certificate. A scrape's error has none, and the test on real processes found that. It now has the names.

## CORS

Prometheus allows every origin by default. Here a port without credentials trusts whoever reaches it, so any page that an operator visits could then read the fleet's metrics. `--allowed-origins` lists whole origins, with no patterns, and they may only read.

## What is not served

`parse_query` gives a syntax tree for Prometheus's own page, and `targets/metadata` needs descriptions by target, which nothing keeps. Those and the page's other routes get a 404 that says what to use. `stats` keeps its warning, since most answers read no samples to count.
