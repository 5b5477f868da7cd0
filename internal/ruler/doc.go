// Package ruler runs a cluster's alerting and recording rules on one of its servers.
//
// # The problem
//
// Prometheus evaluates a rule when its timer fires, on whatever has arrived, and keeps alerts in memory. So late hosts
// look like a drop in traffic, a restart skips steps, and a pair of servers can disagree. Here a step is evaluated when its
// producers are complete, and the outcome goes into a log that all servers apply. Package alert is the state that they
// build from it, and this package is the goroutines around that.
//
// # An example
//
// The rule is sum(rate(errors[1m])) > 10, with `for: 30s`, and server a owns it.
//
//	12:00:02  its hosts are complete up to 12:00:00. a evaluates that step, and appends "true". The alert is pending
//	12:00:10  a is killed
//	12:00:17  a has long been silent in the log, so b owns the rule. It appends "true" for 12:00:15
//	12:00:32  b appends "true" for 12:00:30. The alert fires, and the notifying server tells Alertmanager
//
// Had a only been frozen, it might append 12:00:15 too. The first decision on a step counts, and the second is void.
// So b can also stand in for an a that is heard but decides nothing.
//
// # The goroutines
//
//	schedule   waits until each of this server's rules is complete up to its next step and that is computed, once for all with the same producers
//	evaluate   decides the step (package evaluate). If its summaries are late, the rule goes back and waits without a worker
//	catch up   does so for many steps at once, after an outage
//	commit     appends the decisions to the log, with this server's heartbeat
//	follow     applies everybody's records to the ledger
//	notify     on one server, tells Alertmanager what the ledger says
//	health     evaluates each recording rule now and then, to say whether it fails
//	recheck    compares recent decisions with late samples
//	keep       evaluates each new step of the recording rules that clients read here
//	pin        saves the old steps of the recording rules that must outlive their samples
//
// While there are no rules, all of them sleep.
//
// # What must hold
//
//  1. Each step of a rule is decided once, in order, whichever servers come and go.
//  2. Alertmanager hears only what the log has committed.
//  3. A step that missing producers could account for is unknown, which neither raises an alert nor resolves one.
package ruler
