package engine_test

import (
	"testing"
	"time"

	"vouch/internal/promql/engine"
)

func TestOnlySubqueriesWithoutAStepAreGivenOne(t *testing.T) {
	for text, want := range map[string]string{
		`x[5m:]`:                                `x[5m:15s]`,
		`max_over_time(rate(x[1m:])[1h : ])`:    `max_over_time(rate(x[1m:15s])[1h :15s ])`,
		`rate(x[5m:1m]) + rate(a:b[5m])`:        `rate(x[5m:1m]) + rate(a:b[5m])`,
		`rate(x{a="[5m:]"}[5m:]) # not [this:]`: `rate(x{a="[5m:]"}[5m:15s]) # not [this:]`,
		`x[5m:] "`:                              `x[5m:] "`,
	} {
		if got := engine.WithSubqueryStep(text, 15*time.Second); got != want {
			t.Errorf("%s became %s, want %s", text, got, want)
		}
	}
}
