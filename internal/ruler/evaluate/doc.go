// Package evaluate turns the query engine's certified answers into decisions on the steps of alerting rules.
//
// For sum(rate(errors[1m])) > 10 at 12:00:15, that means:
//
//	see       ask the engine for the rule's results, with the missing hosts taken for gone (package whatif)
//	decide    find which results are true and which alerts unknown, by further readings if need be (package decide)
//	observe   expand the templates of each true result, and hold the whole to its bounds
//
// The outcome is an alert.Decision, which package ruler writes to the log. A rule that is far behind gets many
// steps from one range query, and [Evaluator.Review] compares past decisions with samples that came late.
//
// This package keeps no state of alerts, and starts no goroutine.
package evaluate
