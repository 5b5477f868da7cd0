package access

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// inUseFor is how long a token counts as in use after a request has shown it, at the least.
const inUseFor = 10 * time.Minute

var callersExpiry = prometheus.NewDesc("vouch_caller_credentials_expiry_timestamp_seconds",
	"When the first of the tokens expires that callers in a role have lately shown to this node.", []string{"role"}, nil)

// callers reports on the tokens of those who cannot do so themselves: a host's collector has no port that anybody scrapes.
type callers struct {
	mu          sync.Mutex // guards the rest
	since       time.Time
	now, before map[Role]time.Time // the first expiry that was seen since then, and in the period before
}

func (c *callers) saw(token claims) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.age()
	if first, ok := c.now[token.Role]; !ok || token.ExpiresAt.Before(first) {
		c.now[token.Role] = token.ExpiresAt.Time
	}
}

func (c *callers) age() {
	if time.Since(c.since) >= inUseFor {
		c.since, c.now, c.before = time.Now(), map[Role]time.Time{}, c.now
	}
}

// Describe implements prometheus.Collector.
func (*callers) Describe(to chan<- *prometheus.Desc) { to <- callersExpiry }

// Collect implements prometheus.Collector.
func (c *callers) Collect(to chan<- prometheus.Metric) {
	firsts := map[Role]time.Time{}
	c.mu.Lock()
	c.age()
	for _, period := range []map[Role]time.Time{c.before, c.now} {
		for role, expiry := range period {
			if first, ok := firsts[role]; !ok || expiry.Before(first) {
				firsts[role] = expiry
			}
		}
	}
	c.mu.Unlock()
	for role, first := range firsts {
		to <- prometheus.MustNewConstMetric(callersExpiry, prometheus.GaugeValue, float64(first.Unix()), string(role))
	}
}
