// Package ownseries says which selectors see the series that the cluster makes up itself, such as ALERTS.
//
// Samples may be sent under one of the cluster's own names, as a Prometheus does with its ALERTS. A selector on that name has
// the alerts of which the cluster has no rule. The others may be copies of its own, and under any other name they could only
// be forged. So those are left out, with a warning, and engine.SentOnly selects them.
package ownseries
