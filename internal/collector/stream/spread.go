package stream

import (
	"time"

	"vouch/internal/collector/uplink"
)

// A fleet's collectors all learn of a boundary, a new plan or an outage at the same moment. What is here
// keeps them from acting on it together. A crowd is the number of producers that share a server.

// retries come about as often as batches do, once an outage has lasted. They are never so far apart
// that a producer could be overdue by the time it finds that the cluster is back.
var retries = uplink.Backoff{First: time.Second, Limit: 4 * time.Second}

// cutDelay is how long after each boundary a collector cuts its batches, given its place from 0 to 1.
// Three servers apply each batch, so each applies about 2,500 a second, which takes two cores. For that,
// a large fleet's watermark is up to 4 s older.
func cutDelay(place float64, producersPerServer int) time.Duration {
	spread := min(max(300*time.Millisecond, time.Duration(producersPerServer)*1200*time.Microsecond), 4*time.Second)
	return 50*time.Millisecond + time.Duration(place*float64(spread))
}

// fetchDelay is about how long a collector waits to ask for a new plan, given how long it has had its own. A server gets
// some 250 requests a second, and summarizes meanwhile for those that have not switched. While a rush of viewers
// changes the plan every second, it gets 50: each request has it match the producer's series against all views.
func fetchDelay(producersPerServer int, had time.Duration) time.Duration {
	crowd := time.Duration(producersPerServer)
	return min(max(2*time.Second, crowd*4*time.Millisecond, crowd*20*time.Millisecond-had), time.Minute)
}
