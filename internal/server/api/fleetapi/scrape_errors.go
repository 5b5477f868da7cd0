package fleetapi

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/server/api/call"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

const (
	ownScrapeErrorsPath = "/api/v1/status/scrape-errors"
	// An error is kept through two lost reports.
	scrapeErrorLife = 3*apiv1.ScrapeErrorsEvery + 15*time.Second

	// These bound a server's memory to some 60 MB, and keep one host from taking all of it.
	maxScrapeErrors, maxScrapeErrorsOfHost, maxErrorText = 50_000, 1000, 400
	maxReportBytes, maxReportTargets                     = 2 << 20, 10_000
)

// A scrapeError is why one target fails.
type scrapeError struct {
	Pool    string    `json:"pool"`
	URL     string    `json:"url"`
	Error   string    `json:"error"`
	At      time.Time `json:"at"`
	Seconds float64   `json:"seconds"`

	host  string // whose token sent it, or "" for one that writes any producer
	heard time.Time
}

// scrapeErrors is what collectors have lately told this server. It only explains an `up` of 0, and
// is sent again, so it is kept in no log. The zero value is ready.
type scrapeErrors struct {
	mu       sync.Mutex // guards the rest
	byTarget map[string]scrapeError
	ofHost   map[string]int
	swept    time.Time
}

func targetKey(l labels.Labels) string {
	sum := sha256.Sum256(l.Bytes(nil))
	return hex.EncodeToString(sum[:16])
}

func (s *scrapeErrors) note(host string, t apiv1.Target, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweep(now)
	key := targetKey(t.Labels)
	if _, known := s.byTarget[key]; !known {
		if len(s.byTarget) >= maxScrapeErrors || host != "" && s.ofHost[host] >= maxScrapeErrorsOfHost {
			return
		}
		s.ofHost[host]++
	}
	brief := func(text string) string {
		return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxErrorText)], ""))
	}
	s.byTarget[key] = scrapeError{brief(t.Pool), brief(t.URL), brief(t.LastError), t.LastScrape, t.Seconds, host, now}
}

func (s *scrapeErrors) sweep(now time.Time) {
	if now.Sub(s.swept) < apiv1.ScrapeErrorsEvery {
		return
	}
	kept := map[string]scrapeError{}
	counts := map[string]int{}
	for key, e := range s.byTarget {
		if now.Sub(e.heard) < scrapeErrorLife {
			kept[key] = e
			counts[e.host]++
		}
	}
	s.byTarget, s.ofHost, s.swept = kept, counts, now
}

// find returns the errors of some targets, or of all if no key is given.
func (s *scrapeErrors) find(keys []string, now time.Time) map[string]scrapeError {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweep(now)
	if len(keys) == 0 {
		return maps.Clone(s.byTarget)
	}
	found := map[string]scrapeError{}
	for _, key := range keys {
		if e, ok := s.byTarget[key]; ok {
			found[key] = e
		}
	}
	return found
}

// hearScrapeErrors passes over the targets that the sender may not write, whose samples are refused too.
func (a *handler) hearScrapeErrors(c *call.Call) error {
	if len(c.Body) > maxReportBytes {
		return call.BadRequest("a report may have %d bytes; list fewer targets", maxReportBytes)
	}
	var counted call.ItemCount
	if err := c.Count(&counted); err != nil {
		return err
	} else if counted > maxReportTargets {
		return call.BadRequest("a report may have %d targets; list fewer", maxReportTargets)
	}
	var failing []apiv1.Target
	if err := c.Decode(&failing); err != nil {
		return err
	}
	grant := access.GrantOf(c.R.Context())
	label := a.Node.Status().ProducerLabel
	for _, t := range failing {
		if grant.MayWrite(t.Labels.Get(label)) == nil {
			a.scrapeErrors.note(grant.Producer, t, time.Now())
		}
	}
	return c.SendData(struct{}{})
}

func (a *handler) ownScrapeErrors(c *call.Call) error {
	return c.SendData(a.scrapeErrors.find(c.R.URL.Query()["key"], time.Now()))
}
