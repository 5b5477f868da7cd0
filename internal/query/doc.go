// Package query answers PromQL with a certificate: from summaries if they pass the eight checks, else from raw
// samples, or not at all.
//
// # The problem
//
// Prometheus evaluates a query over whatever has arrived. If a fifth of the hosts are ten seconds late, the newest
// point of a sum is a fifth too low, and nothing says so. Answering from summaries adds more ways to be wrong: one may
// lack a late sample, or have been computed under an older plan. So this package does not trust its own work. Each step
// of an answer leaves evidence, and package certificate decides from that alone whether the answer may leave.
//
// # An example
//
// A panel asks for sum by (depot) (rate(x[1m])) over the last hour, every 15 s. It is 12:00:20. One attempt does this:
//
//	prepare    parse the text and split it into parts, or find that done by an earlier request
//	confirm    wait until this server may answer for every shard (package lease)
//	served     if its producers have sent late samples, wait until the summaries have been repaired (package slabs)
//	cut        note each shard's log position; all that follows is as of those, whatever arrives meanwhile
//	roster     all hosts but h7 are complete up to 12:00:17, and h7 has been declared absent.
//	           So the watermark is 12:00:17, the last step is 12:00:15, and h7 will be named
//	cache      the last refresh left the points up to 12:00:00, and no revision has touched them since
//	summaries  merge what each shard has for 12:00:15, and run the rest of the query on that
//	coverage   h7 is one of 40 hosts in its depot, so nothing is withheld (package coverage)
//	certify    run the checks on the evidence
//
// Had a check failed, say because the query cannot be split into parts, the attempt would start again from a new cut
// and evaluate raw samples. That is the exact path. It is costly, so it waits for room in a budget (package exact). If the
// watermark is too old for the request, raw samples cannot help, and the query is refused.
//
// If only the plan lacks the query, the shards' writers build and hold its views, unless it is a cheap or ruinous one that may never come again.
//
// # Rules
//
// Alerts and archives are not this package's business. They come with an [Assumption] or a Take in their request, see the
// query through a [Snapshot], and follow its producers with a [Watch]; see packages whatif and recorder.
// But a client may ask for a recorded name, so that is expanded here: bind.go finds the rules behind it, recorded.go reads their
// steps (package recording), and rulesource.go evaluates each missing step as an attempt of its own at the same cut.
//
// # What must hold
//
//  1. An answer is what the raw samples give at its cut, less the groups that are withheld. Plans, summaries and
//     caches change only what it costs. A sketch may add an error, within the bound that the certificate states.
//  2. No point is later than the watermark, and every producer that could match is either complete up to there or named.
//  3. Summary and exact answers name and withhold by the same code, from the same roster.
//  4. The results cache holds the answer before anything is withheld, since that depends on the request. A cached point is
//     used only if the roster lists no revision since that could have changed it.
//  5. Whatever takes memory or time is first charged to the request's meter.
//  6. A refusal has a certificate too, and its text says what to do.
package query
