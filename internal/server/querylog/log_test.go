package querylog

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/sched/exact"
)

var request = httptest.NewRequest("GET", "/", nil)

func ask(l *Log, expr string) {
	var q Query
	l.Begin(request.Context(), &q, request, expr)
	l.End(&q)
}

func TestAQueryIsListedWhileItRunsAndThenIfItWasSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(slog.New(slog.DiscardHandler), time.Second)
		var quick, slow Query
		l.Begin(t.Context(), &quick, request, "x\x1b")
		ctx := l.Begin(t.Context(), &slow, request, "x\x1b")
		slot, _ := exact.NewBudget(exact.Config{}).Acquire(ctx, exact.Person, true, 700)
		l.End(&quick)
		time.Sleep(2 * time.Second)
		if all := l.Queries(); len(all.Running) != 1 || all.Running[0].Seconds != 2 || all.Slow != nil {
			t.Errorf("while it runs: %+v", all)
		}
		slot.Release()
		l.End(&slow)
		if all := l.Queries(); all.Running != nil || len(all.Slow) != 1 || all.Slow[0].Samples != 700 || all.Slow[0].Expr != "x " {
			t.Errorf("afterwards: %+v", all)
		}
	})
}

func TestAFloodOfRefusalsIsCountedWholeAndLoggedInPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written bytes.Buffer
		l := New(slog.New(slog.NewTextHandler(&written, nil)), 0)
		for range 1000 {
			l.Refused(new(Query), request, func() string { return "x" }, "stale", "why", true)
			time.Sleep(10 * time.Millisecond)
		}
		lines := strings.Count(written.String(), "refused query")
		if all := l.Queries(); all.RefusedLately["stale"] != 1000 || len(all.Refused) != kept || lines > 100 || !strings.Contains(written.String(), "left_out_before") {
			t.Errorf("it counts %v, keeps %d and writes %d lines", all.RefusedLately, len(all.Refused), lines)
		}
		time.Sleep(time.Minute)
		if counts := l.RefusedLately(); len(counts) > 0 {
			t.Errorf("a minute later it counts %v", counts)
		}
	})
}

func TestAFloodOfTextsMovesTheTimeSinceWhichAllAreKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := New(slog.New(slog.DiscardHandler), 0), time.Now()
		for i := range 50_000 {
			time.Sleep(time.Millisecond)
			ask(l, fmt.Sprint(i, strings.Repeat("x", 800)))
			ask(l, `up{instance=~"`+strings.Repeat("host|", 300)+`"}`)
		}
		recent := l.Recent()
		recurring := func(text Text) bool { return text.Expr == `up{instance=~".+"}` && text.Queries == 50_000 }
		if len(recent.Texts) > 20_000 || !recent.Since.After(began) || !slices.ContainsFunc(recent.Texts, recurring) {
			t.Errorf("it has %d texts since %s, or lacks the one that recurs", len(recent.Texts), recent.Since)
		}
	})
}

func BenchmarkAQuickQuery(b *testing.B) {
	l, q := New(slog.New(slog.DiscardHandler), time.Second), new(Query)
	b.ReportAllocs()
	for b.Loop() {
		l.Begin(b.Context(), q, request, `sum by (code) (rate(http_requests_total{job="api"}[5m]))`)
		l.End(q)
	}
}
