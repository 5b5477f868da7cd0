# Taking the files and senders that people already have

> Current. OTLP over gRPC, rule objects and their sync, and Alertmanagers by discovery.

A platform team had to extract `.spec` from its `PrometheusRule` objects, could not see or prune what a pipeline would load, and lost five of pint's checks to 404s.
Three of six forms in which Grafana saves a dashboard were not read, one of them in silence.

## gRPC

| option | verdict |
| --- | --- |
| the gRPC library's server | It reads a whole message before a handler runs. The gateway's bound on memory, and its check of tokens before a body is read, would have to be built again |
| HTTP/2 on the gateway's one port | Its bounds on connections and heads assume one request at a time, and every TLS client would start to use HTTP/2 |
| **a port of its own, on which each call becomes a request to the HTTP handler** | chosen. A unary call is five bytes of framing and a status in the trailers. The OpenTelemetry Collector's own client tests it |

## Rules

`diff` is computed by a server, since only that knows the cluster's default interval and how a team's rules are rewritten. `sync` is one edit, as between two a recorded name could be missing.

Objects of other kinds are refused, and not passed over: a ConfigMap may well hold rules.

## Alertmanagers

A server that has discovered none yet still says that it notifies. Otherwise the cluster would take it that nobody is to be paged. Links are made anew only when an address comes or goes, since that sends every alert again.

## Not tried

pint itself was not at hand. Prometheus's Go client reads the three status routes. Of the kinds of discovery, only files were tried for Alertmanagers, and the dashboards in the tests were written for them, and not exported by a Grafana.
