package ruler

import (
	"net/url"
	"strconv"
	"testing"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
)

// linked returns the values behind the link of an alert's page.
func (d *desk) linked(alert string) []float64 {
	link := must(url.Parse(d.annotationsSent(alert).Get("vouch_answer"))).Query()
	at := int64(1000 * must(strconv.ParseFloat(link.Get("time"), 64)))
	return values(must(d.Ask(link.Get("query"), querytest.At(at), func(r *query.Request) {
		r.Cut = link.Get("cut")
		if kind := reading.Named(link.Get("reading")); kind != reading.None {
			r.Assumption = d.Assume(reading.Reading{Kind: kind}, nil)
		}
	})))
}

func TestAPagesLinkHasItsRulesReading(t *testing.T) {
	t.Parallel()
	d, _ := watchPods(t, six("p", halfGone), 60, hostDown, `record: live, expr: sum(up)`, `alert: Few, expr: live < 4`,
		`alert: Gone, expr: sum(up * 0 + 1) + sum(load) * 0 + sum(load ^ 0) > 0`, `alert: Saved, expr: sum(load ^ 0) > 0, annotations: {vouch_when_partial: fire}`)
	for alert, want := range map[string][]float64{"Down": {0, 0, 0}, "Few": {3}, "Gone": {9}, "Saved": {6}} {
		if err := differs(d.linked(alert), want...); err != nil {
			t.Errorf("%s: %v", alert, err)
		}
	}
}
