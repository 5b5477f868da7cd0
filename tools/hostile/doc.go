// Package hostile fuzzes a loaded cluster with PromQL that is made to hurt: huge windows, tiny steps,
// nesting, label growth and large regular expressions, as one-off, learned and declared queries.
//
// It measures acknowledgements and a dashboard's refreshes in peace, under attack, and after a crash
// of the whole cluster with the hostile plan still in place. It fails if any of those fails or is much
// slower than in peace, or if a server's memory passes a bound, at which it kills the cluster.
//
//	taskset -c 0-7 go test ./tools/hostile -v -timeout 20m -attack 10m
//	taskset -c 0-7 go test ./tools/hostile -v -timeout 20m -attack 10m -limited -memory 2048
package hostile
