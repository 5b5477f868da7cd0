package notify

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"

	"vouch/internal/certificate"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

const (
	watermarkNote = alert.WatermarkNote
	answerNote    = "vouch_answer"
)

// longestLinked is the longest expression that a notification links to. Escaping may triple it, and a server takes a URL of 1 MiB.
const longestLinked = 320 << 10

// body writes a message out, as of a time.
func (c *Config) body(m *message, now int64) notifier.Alert {
	if m.own {
		return notifier.Alert{Labels: m.labels, Annotations: m.builtin.Annotations, GeneratorURL: c.link("alerts")}
	}
	if a := m.builtin; a != nil {
		return notifier.Alert{
			Labels:       m.labels,
			Annotations:  labels.NewBuilder(a.Annotations).Set("vouch_reported_by", c.Name).Labels(),
			StartsAt:     time.UnixMilli(a.FiredAt),
			EndsAt:       time.UnixMilli(cmp.Or(m.endsAt, now+unknownValidFor)),
			GeneratorURL: c.link("alerts"),
		}
	}
	e := m.episode
	// The ledger of an earlier release may have lost an alert's evidence.
	evidence := cmp.Or(e.Evidence, &alert.Evidence{Step: e.FiredAt})
	page, query := "alerts", ""
	if len(e.Expr) <= longestLinked {
		expr, kind := c.Server.Asked(e)
		view := url.Values{"expr": {expr}, "end": {secondsText(evidence.Step)}, "view": {"table"}}
		if e.Partial != nil {
			view.Set("min_coverage", "0")
		}
		page = "query?" + view.Encode()
		asked := url.Values{"query": {rule.ShiftedBy(expr, evidence.Shift)}, "time": {secondsText(evidence.Step - evidence.Shift)}}
		if evidence.AbsentCount > 0 {
			asked.Set("reading", kind.Name())
		}
		query = c.ExternalURL + "/api/v1/query?" + asked.Encode()
	}
	a := notifier.Alert{Labels: m.labels, StartsAt: time.UnixMilli(e.FiredAt), GeneratorURL: c.link(page)}
	if c.Plain {
		a.Annotations = e.Annotations
		a.EndsAt = time.UnixMilli(cmp.Or(m.endsAt, now+max(plainValidFor, 4*e.Interval)))
	} else {
		a.Annotations = withEvidence(e, evidence, query)
		a.EndsAt = time.UnixMilli(cmp.Or(m.endsAt, now+validFor))
		if replayed := e.EndedAt != 0 && m.endsAt > e.EndedAt; replayed {
			a.Annotations = labels.NewBuilder(a.Annotations).Set("vouch_ended", timeText(e.EndedAt)).Labels()
		}
	}
	return a
}

// withEvidence returns an alert's annotations, with what the certificate of its last known step said.
func withEvidence(e *alert.Occurrence, v *alert.Evidence, query string) labels.Labels {
	notes := labels.NewBuilder(e.Annotations)
	absent := strings.Join(v.Absent, ", ")
	if more := v.AbsentCount - len(v.Absent); more > 0 {
		absent += fmt.Sprintf(" and %d more", more)
	}
	answer := query + "&cut=" + v.Cut
	if v.StalenessBound != 0 {
		bound := model.Duration(time.Duration(v.StalenessBound) * time.Millisecond).String()
		notes.Set(rule.MaxStalenessOption, bound)
		answer += "&max_staleness=" + bound
	}
	if e.Partial != nil {
		notes.Set("vouch_partial", e.Partial.String())
		answer += "&min_coverage=0"
	}
	notes.Set("vouch_source", string(v.Source))
	notes.Set(watermarkNote, timeText(int64(v.Watermark*1000)))
	notes.Set("vouch_absent", cmp.Or(absent, "none"))
	if query != "" {
		notes.Set(answerNote, answer)
	}
	if e.UnknownSince != 0 {
		notes.Set("vouch_unknown_since", timeText(e.UnknownSince))
	}
	return notes.Labels()
}

// link is to a view of the web page.
func (c *Config) link(view string) string { return c.ExternalURL + "/#/" + view }

func timeText(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

func secondsText(ms int64) string { return strconv.FormatFloat(certificate.Seconds(ms), 'f', -1, 64) }
