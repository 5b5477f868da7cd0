package query_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/roster/moved"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

const (
	dayMillis, minuteMillis = moved.DayLength, 60_000
	// Each night is this long on either side of midnight.
	halfNight = 40 * minuteMillis
)

// twoStores are given the same records, but only one of them moves days.
type twoStores struct {
	t            *testing.T
	rng          *rand.Rand
	moves, stays *querytest.Rig
	nights       int64
	// A pod that has fallen silent and comes back has a gap, unless it has left the roster by then.
	silentPodsReturn bool
}

func newTwoStores(t *testing.T, seed uint64) *twoStores {
	w := &twoStores{t: t, rng: rand.New(rand.NewPCG(seed, 0)), moves: querytest.New(t, 2, querytest.Epoch-dayMillis), stays: querytest.New(t, 2, querytest.Epoch-dayMillis)}
	w.both(func(r *querytest.Rig) { r.Limits.Down, r.Limits.Retire = 5*time.Minute, 10*time.Minute })
	return w
}

func (w *twoStores) both(do func(*querytest.Rig)) {
	do(w.moves)
	do(w.stays)
}

func midnight(n int64) int64 { return querytest.Epoch + n*dayMillis }

// A target is scraped from one time to another, at which it signs off or falls silent.
type target struct {
	id, job     string
	from, until int64
	signsOff    bool
	senders     []string
}

// night has hosts that stay, a pair's host, and pods that come and go. Some pods have the names of earlier nights'.
func (w *twoStores) night() {
	start := midnight(w.nights) - halfNight
	targets := []target{{id: "paired", job: "node", until: batch.Forever, senders: []string{"a", "b"}}}
	for i := range 4 {
		targets = append(targets, target{id: fmt.Sprint("host", i), job: "node", until: batch.Forever})
	}
	for slot := range 4 {
		for from, n := start, 0; from < start+60*minuteMillis; n++ {
			pod := target{id: fmt.Sprint("pod", w.nights%3, "-", slot, "-", n), job: "web", from: from, signsOff: w.rng.IntN(2) == 0}
			if !pod.signsOff && !w.silentPodsReturn {
				pod.id += fmt.Sprint("-", w.nights)
			}
			pod.until = min(from+int64(10+w.rng.IntN(30))*minuteMillis, start+62*minuteMillis)
			targets, from = append(targets, pod), pod.until+int64(w.rng.IntN(4))*minuteMillis
		}
	}
	w.both(func(r *querytest.Rig) { r.Jump(start) })
	for at := start; at < start+2*halfNight; at += 30_000 {
		for _, one := range targets {
			if one.from <= at && at <= one.until {
				w.scrape(one, at)
			}
		}
		w.both(func(r *querytest.Rig) { r.Advance(30 * time.Second) })
	}
	w.nights++
}

func (w *twoStores) scrape(one target, at int64) {
	senders := one.senders
	if senders == nil {
		senders = []string{""}
	}
	fails, stale := w.rng.IntN(60) == 0, math.Float64frombits(value.StaleNaN)
	for n, sender := range senders {
		values := map[string]float64{"up": 1, "x": float64(at / 1000 % 100_000), "y": w.rng.NormFloat64()}
		if at == one.until && one.signsOff {
			values = map[string]float64{"up": stale, "x": stale, "y": stale}
		} else if fails {
			values = map[string]float64{"up": 0, "x": stale, "y": stale}
		} else if w.rng.IntN(60) == 0 {
			continue
		}
		w.both(func(r *querytest.Rig) {
			b := &batch.Batch{Producer: one.id, Kind: batch.Push, Sender: sender, HAReplica: batch.HAReplicaOf([]byte(sender))}
			for _, metric := range []string{"up", "x", "y"} {
				b.Samples.Add(labels.FromStrings("__name__", metric, "instance", one.id, "job", one.job), []promql.FPoint{{T: at - int64(n)*7000, F: values[metric]}}, nil)
			}
			r.Send(b)
		})
	}
}

// outcome is all of an answer that a move must not change.
func outcome(r *querytest.Rig, expr string, g engine.Grid, options ...querytest.Option) (querytest.Numbers, string) {
	a, err := r.Ask(expr, g, append(options, func(r *query.Request) { r.Full = true })...)
	c := a.Certificate
	text := fmt.Appendf(nil, "refused %q, %d required, withheld %v, absent", c.Refused, c.Producers.Required, c.Withheld)
	for _, p := range c.Producers.Absent {
		text = fmt.Appendf(text, " %s(%s)", p.ID, p.State)
	}
	if _, refused := errors.AsType[*refusal.Error](err); err != nil && (!refused || c.Refused != refusal.Incomplete) {
		text = fmt.Append(text, " ", err)
	}
	return querytest.Flatten(a.Value), string(text)
}

func (w *twoStores) wantAlike(expr string, g engine.Grid, options ...querytest.Option) (points int, text string) {
	w.t.Helper()
	got, text := outcome(w.moves, expr, g, options...)
	want, wantText := outcome(w.stays, expr, g, options...)
	if differ := got.Differences(want, 0); len(differ) > 0 || text != wantText {
		w.t.Errorf("%s on %+v:\n moved: %s\nstayed: %s", expr, g, text, wantText)
		for _, at := range differ[:min(3, len(differ))] {
			w.t.Log(got.Describe(want, at))
		}
	}
	return len(want), text
}

// wantAllAlike also fails if the answers are too dull to show anything.
func (w *twoStores) wantAllAlike() {
	w.t.Helper()
	var points int
	var all string
	for _, expr := range []string{`sum by (job) (x)`, `max(y{job="web"})`, `sum(rate(x[5m]))`, `y`, `count_over_time(y{instance="paired"}[3d])`, `avg_over_time(y[2d])`, `y{instance=~"pod0-0-0|pod0-0-0-0"}`, `count(up offset 1d)`} {
		for range 4 {
			from := midnight(w.rng.Int64N(w.nights)) - halfNight + w.rng.Int64N(2*halfNight)
			for _, g := range []engine.Grid{querytest.At(from), {Start: from, End: from + 20*minuteMillis, Step: 20_000}, {Start: from, End: from + 3*dayMillis, Step: dayMillis / 2}} {
				n, text := w.wantAlike(expr, g, querytest.MinCoverage([]float64{0, 0.7, 0.95}[w.rng.IntN(3)]))
				points, all = points+n, all+text
			}
		}
	}
	if points < 1000 || !strings.Contains(all, "pod0") || !strings.Contains(all, "withheld [{") {
		w.t.Errorf("%d points show too little", points)
	}
}

func TestAMoveChangesNoAnswer(t *testing.T) {
	for seed := range uint64(3) {
		w := newTwoStores(t, seed)
		w.silentPodsReturn = seed == 0
		for night := range 7 {
			w.night()
			if night == 6 || !w.silentPodsReturn {
				w.moves.MoveDays(w.moves.Now() - dayMillis)
			}
			w.both((*querytest.Rig).Checkpoint)
		}
		w.wantAllAlike()
		w.wantAlike(`y{instance="paired",__sender__=~".+"}[10m]`, querytest.At(midnight(1)+5*minuteMillis))
		for i, s := range w.moves.Shards {
			if has, err := s.HasOnDisk(t.Context(), moved.Date(midnight(1))); has || err != nil {
				t.Errorf("shard %d still has a moved day: %v", i, err)
			}
		}
		w.both((*querytest.Rig).Restart)
		w.wantAllAlike()
	}
}

func TestDeletionsAndImportsWorkOnMovedDays(t *testing.T) {
	w := newTwoStores(t, 7)
	for range 4 {
		w.night()
	}
	w.moves.MoveDays(midnight(2))
	history := func(text string, at int64) (refused []int) {
		w.both(func(r *querytest.Rig) {
			for _, s := range querytest.Series(t, at, 30*time.Second, text) {
				b := &batch.Batch{Producer: s.Metric.Get("instance"), Kind: batch.Push, Imported: true}
				b.Samples.Add(s.Metric, s.Floats, s.Histograms)
				if v := r.Send(b); v.Outcome == batch.Saved {
					refused = append(refused, v.Refused)
				}
			}
		})
		return refused
	}
	at := midnight(1) - 5*minuteMillis
	w.both(func(r *querytest.Rig) {
		r.Delete(`x{instance=~"host[01]|pod1.*"}`, batch.Span{From: at, To: at + 10*minuteMillis})
		r.Delete(`y{instance="host2"}`, batch.Span{From: batch.Never, To: batch.Forever})
	})
	if got := history("z{instance='host0',job='old'} 1+1x20 stale\nx{instance='new',job='old'} 5+1x20 stale", at); !slices.Equal(got, []int{0, 0, 0, 0}) {
		t.Errorf("new series have %v refused", got)
	}
	for round := range 2 {
		w.wantAllAlike()
		w.wantAlike(`{__name__=~"x|y|z"}[20m]`, querytest.At(at+15*minuteMillis), querytest.MinCoverage(0))
		if moves := w.moves.MoveDays(midnight(2)); (moves > 0) != (round == 0) {
			t.Errorf("round %d takes %d moves", round, moves)
		}
	}
	if got := history("x{instance='new',job='old'} 5 6 70 8", at); !slices.Equal(got, []int{1, 1}) {
		t.Errorf("repeats and one conflict have %v refused", got)
	}
	w.wantAlike(`x{instance="new"}[20m]`, querytest.At(at+15*minuteMillis))
	w.stays = querytest.New(t, 1, w.moves.Now()) // It would take another sender's samples for the same one's.
	if got := history("x{instance='new',job='old'} 5 6 7", at+10_000); got[0] != 3 {
		t.Errorf("another sender's scrapes of that time have %v refused", got)
	}
}

func TestAMoveEndsIfItsDayChanges(t *testing.T) {
	date := moved.Date(midnight(-5))
	send := func(r *querytest.Rig, at int64, stamp uint64) batch.Outcome {
		b := &batch.Batch{Producer: "a", Kind: batch.Push, Imported: true, Plan: stamp}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), []promql.FPoint{{T: at, F: 1}}, nil)
		s := r.Shards[0]
		s.Begin(s.Position()+1, r.Now())
		v, _, err := s.Admit(b)
		if err = errors.Join(err, s.Publish()); err != nil {
			t.Fatal(err)
		}
		return v.Outcome
	}
	for name, c := range map[string]struct {
		change func(*querytest.Rig)
		count  float64
		moves  bool
	}{
		"nothing":         {func(*querytest.Rig) {}, 1, true},
		"a restart":       {(*querytest.Rig).Restart, 1, true},
		"the next day":    {func(r *querytest.Rig) { send(r, date.End(), 0) }, 1, true},
		"a sample":        {func(r *querytest.Rig) { send(r, date.End()-1, 0) }, 2, false},
		"after a restart": {func(r *querytest.Rig) { r.Restart(); send(r, int64(date), 0) }, 2, false},
		"a deletion":      {func(r *querytest.Rig) { r.Delete(`x`, date.Span()) }, 0, false},
		"a second mover": {func(r *querytest.Rig) {
			r.Step(0, moved.Step{Kind: moved.Begin, Date: date, Move: r.Shards[0].Moving().Move.ID()})
		}, 1, false},
		"a late second mover": {func(r *querytest.Rig) { r.Step(0, moved.Step{Kind: moved.Begin, Date: date}) }, 1, true},
	} {
		r := querytest.New(t, 1, querytest.Epoch)
		send(r, int64(date)+1000, 0)
		state := r.Upload(0, r.Step(0, moved.Step{Kind: moved.Begin, Date: date}))
		c.change(r)
		days := r.Step(0, moved.Step{Kind: moved.Confirm, Move: state.Move.Begun}).Days
		a, err := r.Ask(`sum(count_over_time(x[1d])) or vector(0)`, querytest.At(date.End()-1), querytest.MinCoverage(0))
		if err != nil || a.Value.(promql.Vector)[0].F != c.count || (days != nil) != c.moves {
			t.Errorf("after %s, the days are %+v, and the count is %v: %v", name, days, a.Value, err)
		}
		if c.moves && (send(r, int64(date)+2000, 0) != batch.Busy || send(r, int64(date)+2000, days.Changed) != batch.Saved) {
			t.Errorf("after %s, it matters not whether a batch has been compared with the object", name)
		}
	}
}

func TestAReadThatAMoveOvertakesFails(t *testing.T) {
	r := querytest.New(t, 1, midnight(0))
	r.Push(querytest.Series(t, midnight(0)-minuteMillis, 15*time.Second, "x{instance='a'} 1 2 3")...)
	r.Jump(midnight(2))
	s := r.Shards[0]
	s.SetBucket(r.Bucket, 0, 1)
	q, err := s.Latest().Querier(midnight(-1), midnight(0))
	if err != nil {
		t.Fatal(err)
	}
	defer q.Close()
	set := q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "x"))
	set.Next()
	r.MoveDays(midnight(1))
	it := set.At().Iterator(nil)
	if read := engine.AppendSamples(promql.Series{}, it); it.Err() == nil && len(read.Floats) != 3 {
		t.Errorf("it has %v, and no error", read.Floats)
	}
}

func TestSummariesNeverAnswerForMovedDays(t *testing.T) {
	const expr = `sum(count_over_time(x[3d]))`
	w := newTwoStores(t, 1)
	for range 3 {
		w.night()
	}
	now := querytest.At(w.moves.Now() - 2*minuteMillis)
	w.both(func(r *querytest.Rig) {
		r.Declare(plan.Query{Expr: expr, Step: time.Minute}, plan.Query{Expr: `sum(x)`, Step: time.Minute})
	})
	if _, err := w.moves.Ask(expr, now, querytest.From(certificate.Summary)); err != nil {
		t.Fatal(err)
	}
	w.moves.MoveDays(midnight(1))
	w.moves.Backfill()
	if _, err := w.moves.Ask(expr, now, querytest.From(certificate.Summary)); err == nil || !strings.Contains(err.Error(), "moved to the bucket") {
		t.Errorf("summaries give %v", err)
	}
	w.wantAlike(expr, now)
	w.wantAlike(`sum(x)`, now, querytest.From(certificate.Summary))
}

func TestABucketInTroubleRefusesAndSaysWhichDays(t *testing.T) {
	w := newTwoStores(t, 2)
	for range 4 {
		w.night()
	}
	r := w.moves
	r.MoveDays(midnight(2))
	all := querytest.At(r.Now() - 2*minuteMillis)
	wantRefusal := func(why, days string) {
		t.Helper()
		_, err := r.Ask(`sum by (job) (x)`, engine.Grid{Start: midnight(-1), End: midnight(3), Step: 60 * minuteMillis})
		if refused, _ := errors.AsType[*refusal.Error](err); refused == nil || refused.Reason != refusal.Unavailable || !strings.Contains(err.Error(), days) {
			t.Errorf("a bucket that is %s gives %v", why, err)
		}
		w.wantAlike(`sum(x)`, all)
	}
	for why, hook := range map[string]func(context.Context) error{
		"down": func(context.Context) error { return errors.New("connection refused") },
		"hung": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		r.BeforeRead.Store(&hook)
		wantRefusal(why, moved.Date(midnight(1)).String())
	}
	r.BeforeRead.Store(nil)
	time.Sleep(querytest.BucketTimeout) // A hung request may have yet to give up.
	w.wantAlike(`sum(count_over_time(x[5d]))`, all, querytest.MinCoverage(0))

	day := r.Shards[0].Moving().Days.List[1]
	path := filepath.Join(r.Bucket.Location(), day.Name)
	sound, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var refusals int
	for at := 0; at < len(sound); at += 97 {
		flipped := slices.Clone(sound)
		flipped[at] ^= 4
		os.WriteFile(path, flipped, 0o666)
		if _, text := outcome(r, `{__name__=~".+"}[5d]`, all, querytest.MinCoverage(0)); strings.Contains(text, "cannot read "+day.Date.String()+" from") {
			refusals++
		} else {
			w.wantAlike(`{__name__=~".+"}[5d]`, all, querytest.MinCoverage(0))
		}
		isRead := at >= len("vouch day 1\n") && int64(at) < day.Departures.At+day.Departures.Bytes
		if err := r.Bucket.Scrub(t.Context(), day, func(int64) {}); (err != nil) != isRead {
			t.Errorf("with byte %d flipped, a scrub gives %v", at, err)
		}
	}
	if refusals < len(sound)/97/2 {
		t.Errorf("only %d flips of %d bytes are refused", refusals, len(sound))
	}
	os.WriteFile(path, sound[:len(sound)/2], 0o666)
	wantRefusal("cut short", "cannot read "+day.Date.String()+" from")
	os.Remove(path)
	wantRefusal("without an object", "cannot read "+day.Date.String()+" from")

	before := r.Shards[0].Position()
	r.Step(0, moved.Step{Kind: moved.GiveUp, Date: day.Date, Name: day.Name})
	q, err := r.Shards[0].At(before, batch.Forever).Querier(int64(day.Date), day.Date.End()-1)
	if err != nil || q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")).Err() == nil {
		t.Errorf("a position that knows of no loss is read without the day: %v", err)
	}
	q.Close()
	a, err := r.Ask(`sum(x)`, querytest.At(int64(day.Date)+10*minuteMillis), querytest.MinCoverage(0))
	if err != nil || !strings.Contains(fmt.Sprint(a.Warnings), "may have lost samples") {
		t.Errorf("a day that is given up has the warnings %q: %v", a.Warnings, err)
	}
}

func TestOnlyAStandbysDoublesAreLeftOut(t *testing.T) {
	w := newTwoStores(t, 3)
	for range 3 {
		w.night()
	}
	w.moves.WithoutStandby = true
	w.moves.MoveDays(midnight(1))
	g := querytest.At(midnight(0) + halfNight)
	shown, _ := w.wantAlike(`y{instance="paired"}[80m]`, g, querytest.MinCoverage(0))
	kept, _ := outcome(w.moves, `y{instance="paired",__sender__=~".+"}[80m]`, g, querytest.MinCoverage(0))
	sent, _ := outcome(w.stays, `y{instance="paired",__sender__=~".+"}[80m]`, g, querytest.MinCoverage(0))
	if len(kept) < shown || len(kept) > shown*5/4 || len(sent) < shown*7/4 {
		t.Errorf("of %d samples, %d are shown and %d kept", len(sent), shown, len(kept))
	}
}
