// Package team lets many teams share a cluster without seeing or starving each other.
//
// A team is a name and a selector, such as payments and {namespace="payments"}. There are no tenants in the storage:
// whatever a team asks is rewritten so that it selects only the team's series,
//
//	sum(rate(errors_total[5m]))    becomes    sum(rate(errors_total{namespace="payments"}[5m]))
//
// and is then an ordinary query. So it is planned, summarized and certified like any other, and its certificate names only
// the producers that it could match. A team's rules are rewritten likewise, and their results get the team's labels.
//
//	team.go      what a selector may be
//	policy.go    all of a cluster's teams and drops, which the control stream keeps
//	confine.go   rewriting a query
//	results.go   proving that a rule's results are the team's
//	limiter.go   its share of a server's cores
//
// What must hold:
//
//   - No series belongs to two teams.
//   - A nil *Team stands for a caller who may see everything. Every method takes one.
package team
