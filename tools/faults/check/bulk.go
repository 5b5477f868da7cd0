package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/faults/record"
	"vouch/tools/faults/workload"
	"vouch/tools/oracle"
)

// A bulkWrite is a scrape of a producer of the bulk fleet, or a late sample. That fleet is too large for the
// engine to answer thousands of times, so a write keeps only what some functions need of its samples.
type bulkWrite struct {
	write
	depot labels.Labels
	over  map[string]float64 // by function
	shard uint64             // of a late sample
}

// folds merge the values of the functions that arithmetic can check. Others are only compared with the exact answer.
var folds = map[string]func(a, b float64) float64{
	"sum_over_time":   func(a, b float64) float64 { return a + b },
	"count_over_time": func(a, b float64) float64 { return a + b },
	"max_over_time":   func(a, b float64) float64 { return max(a, b) },
	"min_over_time":   func(a, b float64) float64 { return min(a, b) },
}

func newBulkWrite(p workload.BulkProducer, t int64, values ...float64) *bulkWrite {
	var sum float64
	for _, v := range values {
		sum += v
	}
	return &bulkWrite{write{t: t}, labels.FromStrings("depot", p.Depot()), map[string]float64{
		"sum_over_time": sum, "count_over_time": float64(len(values)), "max_over_time": slices.Max(values), "min_over_time": slices.Min(values),
	}, 0}
}

type bulkFleet struct {
	scrapes [workload.BulkProducers][]*bulkWrite // in order, to beyond the end of the run
	late    []*bulkWrite                         // in the order they were sent, which was one at a time
}

func (c *checker) bulkPushes() *bulkFleet {
	f := new(bulkFleet)
	for p := range workload.BulkProducer(workload.BulkProducers) {
		origin, values := c.BulkPushes[0].Origin, make([]float64, workload.BulkSeries)
		for n := 0; p.Time(origin, n) < c.end.Add(time.Minute).UnixMilli(); n++ {
			for i := range values {
				values[i] = p.Value(i, n)
			}
			f.scrapes[p] = append(f.scrapes[p], newBulkWrite(p, p.Time(origin, n), values...))
		}
	}
	for _, push := range c.BulkPushes {
		if !push.OK() && !push.Retryable() {
			c.broke(Verdicts, push.Done, "a push of %s got %d %q", push.Producer.ID(), push.Status, push.Body)
		}
		for _, w := range f.scrapes[push.Producer][:push.To] {
			w.note(push.Exchange)
		}
		if push.T != 0 {
			if len(f.late) == 0 || f.late[len(f.late)-1].t != push.T {
				f.late = append(f.late, newBulkWrite(push.Producer, push.T, push.V))
				f.late[len(f.late)-1].shard = c.shardOf(push.Producer.ID())
			}
			f.late[len(f.late)-1].note(push.Exchange)
		}
	}
	return f
}

// bulk holds the answers about the bulk fleet to arithmetic, and to the exact answers at their cuts.
func (c *checker) bulk() {
	if len(c.BulkPushes) == 0 {
		return
	}
	f, answers, tally := c.bulkPushes(), map[int64]*answer{}, map[string]int{"from summaries": 0, "summarized on the spot": 0, "repeated exactly": 0, "with absent producers": 0}
	for _, q := range c.BulkQueries { // A repeat is recorded after its first.
		reply := q.Reply()
		if !q.OK() {
			c.refusal(q.Query, reply)
			continue
		}
		c.answered[q.Question] = q.Query
		a, err := c.decode(q.Query, reply)
		if err != nil {
			c.broke(Certificate, q.Sent, "question %d: %v: %s", q.Question, err, q.Body)
			continue
		}
		c.certificate(a, reply)
		answers[q.Question] = a
		if err := f.explains(a); err != nil {
			c.broke(Values, q.Sent, "%s: %v", a, err)
		}
		if first := answers[q.Repeats]; first != nil {
			tally["repeated exactly"]++
			if err := first.compare(a.got); err != nil {
				c.broke(Cut, q.Sent, "%s: differs from the exact answer at its cut: %v", first, err)
			}
		} else if a.Source == "summary" && q.Class == record.Unplanned {
			tally["summarized on the spot"]++
		} else if a.Source == "summary" {
			tally["from summaries"]++
		}
		tally["with absent producers"] += min(1, len(a.through))
		if a.namesCatchingUp() {
			tally[map[bool]string{false: "catching up and shown", true: "catching up and withheld"}[len(a.Withheld) > 0]]++
		}
	}
	c.figure("of the bulk fleet: %d late samples, %d of %d questions answered: %v", len(f.late), len(answers), len(c.BulkQueries), tally)
	for _, kind := range slices.Sorted(maps.Keys(tally)) {
		if tally[kind] == 0 && (kind != "summarized on the spot" || len(c.Header.Servers) == 3) { // That takes a replica of every shard.
			c.broke(Summaries, c.end, "no answer about the bulk fleet was %s", kind)
		}
	}
}

// explains is nil if the answer has the scrapes that it vouches for, and every late sample that was acknowledged
// before it. It may have the first few of each shard's that were in flight.
func (f *bulkFleet) explains(a *answer) error {
	call := a.expr.(*parser.AggregateExpr).Expr.(*parser.Call)
	want := &totals{a.grid, call.Func.Name, call.Args[0].(*parser.MatrixSelector).Range.Milliseconds(), oracle.Result{}}
	scrapes, err := f.vouchedFor(a, a.grid.start-want.window)
	if err != nil || folds[want.function] == nil {
		return err
	}
	sure := 0
	for sure < len(f.late) && f.late[sure].ackedBy(a.asked) {
		sure++
	}
	for _, w := range append(scrapes, f.late[:sure]...) {
		want.add(w)
	}
	err = a.compare(want.Result)
	inFlight := f.late[sure:]
	if end := slices.IndexFunc(inFlight, func(w *bulkWrite) bool { return w.sent.After(a.returned) }); end >= 0 {
		inFlight = inFlight[:end]
	}
	if err == nil || want.fitsWithSomeOf(a, inFlight) {
		return nil
	}
	return err
}

// fitsWithSomeOf tries the first few writes of each shard. A query that waits for one cuts it later than the others, by however long it waits.
func (s *totals) fitsWithSomeOf(a *answer, writes []*bulkWrite) bool {
	if !a.liesBetween(s.Result, s.with(writes...).Result) {
		return false
	}
	if len(writes) == 0 {
		return a.compare(s.Result) == nil
	}
	ofOtherShards := slices.DeleteFunc(slices.Clone(writes), func(w *bulkWrite) bool { return w.shard == writes[0].shard })
	return s.with(writes[0]).fitsWithSomeOf(a, writes[1:]) || s.fitsWithSomeOf(a, ofOtherShards)
}

// liesBetween spares most of the search: each further write moves a point the same way.
func (a *answer) liesBetween(withNone, withAll oracle.Result) bool {
	for key, series := range a.got {
		for t, got := range series.Points {
			from, had := point(withNone, key, t)
			to, has := point(withAll, key, t)
			slack := (1e-9 + 2*a.Error.Bound) * math.Abs(got)
			if !has || had && (got < min(from, to)-slack || got > max(from, to)+slack) {
				return false
			}
		}
	}
	return true
}

func (s *totals) with(writes ...*bulkWrite) *totals {
	clone := &totals{s.grid, s.function, s.window, oracle.Result{}}
	for _, series := range s.Result {
		maps.Copy(clone.At(series.Labels), series.Points)
	}
	for _, w := range writes {
		clone.add(w)
	}
	return clone
}

// vouchedFor returns the scrapes after a time that an answer says it has: all up to the watermark, or to a producer's through.
func (f *bulkFleet) vouchedFor(a *answer, after int64) (all []*bulkWrite, _ error) {
	for p, scrapes := range f.scrapes {
		id := workload.BulkProducer(p).ID()
		through, named := a.through[id]
		for _, w := range scrapes {
			switch has := !named || w.t <= through; {
			case w.t <= after || w.t > a.watermark:
			case has && (w.sent.IsZero() || w.sent.After(a.returned)):
				return nil, fmt.Errorf("it vouches for the scrape of %s at %d, which had not been sent", id, w.t)
			case !has && w.ackedBy(a.asked):
				return nil, fmt.Errorf("%s is absent after %d, but had an ack for %d", id, through, w.t)
			case has:
				all = append(all, w)
			}
		}
	}
	return all, nil
}

// totals are a function's values over a window, by depot.
type totals struct {
	grid
	function string
	window   int64
	oracle.Result
}

func (s *totals) add(w *bulkWrite) {
	points, fold, v := s.At(w.depot), folds[s.function], w.over[s.function]
	first := s.start + max(0, w.t-s.start+s.step-1)/s.step*s.step
	for t := first; t <= s.end && t < w.t+s.window; t += s.step {
		if had, ok := points[t]; ok {
			points[t] = fold(had, v)
		} else {
			points[t] = v
		}
	}
}
