package check

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/faults/record"
	"vouch/tools/oracle"
)

// An answer is a successful query, decoded.
type answer struct {
	record.Query
	*record.Certificate
	asked, returned time.Time // its cut was taken between these
	expr            parser.Expr
	grid            grid // up to the watermark
	watermark       int64
	through         map[string]int64 // of the absent
	feeders         []*history       // the producers that the query can match
	got             oracle.Result
}

func (a *answer) String() string {
	s := fmt.Sprintf("question %d to %s (%s, watermark %d): %s", a.Question, a.URL[len("http://"):], a.Source, a.watermark, a.expr)
	if a.Repeats != 0 {
		s += fmt.Sprintf(" at the cut of %d", a.Repeats)
	}
	return s
}

// param is one of the query's demands, or its default.
func (a *answer) param(name string, otherwise float64) float64 {
	if v, err := strconv.ParseFloat(a.Params.Get(name), 64); err == nil {
		return v
	}
	return otherwise
}

func (c *checker) answers() {
	var checked, repeated, withAbsent, withWithheld, withCatchingUp int
	for _, q := range c.Queries {
		reply := q.Reply()
		if q.Class == record.Dump || q.Class == record.Restored || q.Class == record.BySender {
			continue
		} else if !q.OK() {
			c.refusal(q, reply)
			continue
		}
		a, err := c.decode(q, reply)
		if err != nil {
			c.broke(Certificate, q.Sent, "question %d: %v: %s", q.Question, err, q.Body)
			continue
		}
		c.certificate(a, reply)
		c.named(a)
		c.withheld(a)
		c.values(a)
		c.repeated(a)
		checked++
		repeated += min(1, int(a.Repeats))
		withAbsent += min(1, len(a.through))
		withWithheld += min(1, len(a.Withheld))
		if a.namesCatchingUp() {
			withCatchingUp++
		}
	}
	c.figure("answers checked: %d, of which %d at an old cut, %d with absent producers, %d with withheld groups, %d with some catching up",
		checked, repeated, withAbsent, withWithheld, withCatchingUp)
	if checked == 0 {
		c.broke(Recovers, c.end, "nothing was answered")
	}
}

func (c *checker) decode(q record.Query, reply record.Reply) (*answer, error) {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(q.Params.Get("query"))
	if err != nil || reply.Certificate == nil || reply.Data == nil {
		return nil, cmp.Or(err, fmt.Errorf("status %d without both data and a certificate", q.Status))
	}
	first := c.answered[cmp.Or(q.Repeats, q.Question)]
	a := &answer{
		Query: q, Certificate: reply.Certificate, asked: first.Sent, returned: first.Done, expr: expr, grid: gridOf(q),
		watermark: record.Millis(reply.Certificate.Watermark), through: map[string]int64{}, got: oracle.Result{},
	}
	a.grid.end = min(a.grid.end, a.watermark)
	if !q.Params.Has("step") {
		a.grid.start = a.grid.end
	}
	for _, absent := range a.Producers.Absent {
		a.through[absent.ID] = record.Millis(absent.Through)
	}
	for _, p := range c.Header.Fleet {
		if slices.ContainsFunc(parser.ExtractSelectors(expr), func(matchers []*labels.Matcher) bool {
			own := p.Series("")
			return matches(own, slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return own.Get(m.Name) == "" }))
		}) {
			a.feeders = append(a.feeders, c.producers[p.ID])
		}
	}
	for _, s := range reply.Data.Result {
		points := a.got.At(labels.FromMap(s.Metric))
		for _, p := range s.Points() {
			if _, twice := points[p.T]; twice {
				return nil, fmt.Errorf("%v has two points at %d", s.Metric, p.T)
			}
			points[p.T] = p.V
		}
	}
	return a, nil
}

// values requires the answer to be the oracle's, for one of the sets of writes that its cut may hold.
func (c *checker) values(a *answer) {
	var first error
	for hidden := range c.possibleCuts(a) {
		want, err := c.store.eval(a.expr, a.grid, func(w *write) bool {
			through, absent := a.through[w.producer.ID]
			return !hidden[w] && !(absent && w.t > through) && !(w.producer.Pushes && w.sent.After(a.returned))
		})
		if err == nil {
			err = a.compare(want)
		}
		if err == nil {
			return
		}
		first = cmp.Or(first, err)
	}
	check := Values
	if a.Repeats != 0 {
		check = Cut
	}
	c.broke(check, a.Sent, "%s: %v", a, first)
}

// repeated requires an answer at an old cut to be the first answer again. The oracle alone would let the
// two differ by a write that was in flight.
func (c *checker) repeated(a *answer) {
	if a.Repeats == 0 {
		return
	}
	q := c.answered[a.Repeats]
	first, err := c.decode(q, q.Reply())
	if err != nil {
		return // It was reported in its own turn.
	}
	if a.watermark != first.watermark || !reflect.DeepEqual(a.Withheld, first.Withheld) {
		c.broke(Cut, a.Sent, "%s: withholds %v, but the first had the watermark %d and withheld %v", a, a.Withheld, first.watermark, first.Withheld)
	}
	exact, other := first, a
	if exact.Error.Kind != "none" {
		exact, other = other, exact
	}
	if err := other.compare(exact.got); err != nil {
		c.broke(Cut, a.Sent, "%s: differs from the first: %v", a, err)
	}
}

// possibleCuts lists the sets of writes that an answer may rightly lack, although they are at or before
// its watermark and no absence explains it. Those are writes that may have been in flight: late samples,
// the second half of a scrape whose first is saved, and scrapes that two collectors raced to deliver.
func (c *checker) possibleCuts(a *answer) iter.Seq[map[*write]bool] {
	inFlight := func(w *write) bool { return !w.ackedBy(a.asked) && w.sent.Before(a.returned) }
	queues := make([][]*write, max(1, c.Header.Shards)) // A query that waits for one shard cuts that later than the others.
	for _, w := range c.late {
		if inFlight(w) {
			shard := c.shardOf(w.producer.ID)
			queues[shard] = append(queues[shard], w)
		}
	}
	for _, p := range a.feeders {
		through, absent := a.through[p.ID]
		contested := c.happened(record.Contested, p.ID, c.begin, a.returned)
		racing := map[string][]*write{}
		for i, w := range p.writes {
			switch {
			case w.t > a.grid.end:
			case p.Pushes && i%2 == 1 && inFlight(w) && (absent && w.t == through || a.returned.Sub(p.writes[i-1].sent) > overdue):
				racing[""] = append(racing[""], w)
			case contested && c.stillInHand(w, a.asked):
				racing[w.collector] = append(racing[w.collector], w)
			}
		}
		for _, queue := range racing {
			queues = append(queues, queue)
		}
	}
	return func(yield func(map[*write]bool) bool) {
		eachCut(queues, map[*write]bool{}, func(hidden map[*write]bool) bool { return bothTwinsLack(hidden) || yield(hidden) })
	}
}

func (c *checker) shardOf(producer string) uint64 {
	return xxhash.Sum64String(producer) % uint64(max(1, c.Header.Shards))
}

// stillInHand reports whether a scrape may not have left its collector yet. One that is frozen sends nothing.
func (c *checker) stillInHand(w *write, at time.Time) bool {
	due := w.sent.Add(inHand)
	if !c.happened(record.Paused, w.collector, w.sent, due) {
		return at.Before(due)
	}
	return !c.happened(record.Resumed, w.collector, w.sent, at.Add(-interval))
}

// bothTwinsLack rules a cut out: one of a host's collectors made it complete, and so had delivered everything.
func bothTwinsLack(hidden map[*write]bool) bool {
	lacking := map[*history]string{}
	for w := range hidden {
		if other, ok := lacking[w.producer]; ok && other != w.collector {
			return true
		}
		lacking[w.producer] = w.collector
	}
	return false
}

// eachCut hides every combination of the queues' tails in turn, since each queue is saved in order.
// After an outage there are too many to list beforehand.
func eachCut(queues [][]*write, hidden map[*write]bool, yield func(map[*write]bool) bool) bool {
	if len(queues) == 0 {
		return yield(hidden)
	}
	rest, queue := queues[:len(queues)-1], queues[len(queues)-1]
	more := eachCut(rest, hidden, yield)
	for i := len(queue) - 1; more && i >= 0; i-- {
		hidden[queue[i]] = true
		more = eachCut(rest, hidden, yield)
	}
	for _, w := range queue {
		delete(hidden, w)
	}
	return more
}

const overdue = 10 * time.Second

// compare allows no error in a sum, a sketch its declared bound, and the rest only the last few bits.
func (a *answer) compare(want oracle.Result) error {
	tolerance := 1e-12
	if a.Error.Kind != "none" {
		tolerance += a.Error.Bound
	} else if oracle.Outermost(a.expr, parser.SUM) != nil {
		tolerance = 0
	}
	for key, s := range want {
		for t, v := range s.Points {
			got, found := point(a.got, key, t)
			if !found && !a.withholds(s.Labels, t) {
				return fmt.Errorf("%s lacks %v at %d", key, v, t)
			}
			if found && got != v && !(math.IsNaN(got) && math.IsNaN(v)) && !(math.Abs(got-v) <= tolerance*math.Abs(v)) {
				return fmt.Errorf("%s is %v at %d, not %v", key, got, t, v)
			}
		}
	}
	for key, s := range a.got {
		for t, v := range s.Points {
			if _, found := point(want, key, t); !found {
				return fmt.Errorf("%s has %v at %d, where there is nothing", key, v, t)
			}
		}
	}
	return nil
}

func (a *answer) namesCatchingUp() bool {
	return slices.ContainsFunc(a.Producers.Absent, func(p record.Absent) bool { return p.State == record.CatchingUp })
}

func point(r oracle.Result, key string, t int64) (v float64, found bool) {
	if s := r[key]; s != nil {
		v, found = s.Points[t]
	}
	return v, found
}
