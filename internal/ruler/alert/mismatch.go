package alert

import (
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
)

// mismatchFor is how long the alert lasts after the last mismatch.
const mismatchFor = 3600_000

// A Mismatch is a summary answer that a server's canary found to differ from exact data.
type Mismatch struct {
	Server, Query, Cut, Detail string
	// The ledger sets these: when the first of those in a row was found, and when their alert ends.
	Since, Until int64 `json:",omitempty"`
}

func (l *Ledger) noteMismatch(m Mismatch) {
	m.Since = l.Now
	m.Until = l.Now + mismatchFor
	if l.Mismatch.Fires(l.Now) {
		m.Since = l.Mismatch.Since
	}
	l.Mismatch = &m
}

// Fires reports whether there is a mismatch, and it is recent.
func (m *Mismatch) Fires(now int64) bool { return m != nil && now < m.Until }

// Alert returns the one alert that stands for all recent mismatches.
func (m *Mismatch) Alert(externalURL string) Alert {
	return Alert{ActiveAt: m.Since, FiredAt: m.Since, Instance: Instance{
		Labels: labels.FromStrings(labels.AlertName, "VouchSummaryWrong", "severity", "page"),
		Annotations: labels.FromStrings(
			"summary", fmt.Sprintf("A summary answer of %s differs from exact data at the same cut.", m.Server),
			"description", m.Detail, "vouch_query", m.Query, "vouch_cut", m.Cut,
			"runbook_url", externalURL+"/runbook/VouchSummaryWrong",
		),
		Value: "1e+00",
	}}
}
