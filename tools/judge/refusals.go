package main

import (
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// explain finds the cause of each refusal as `incomplete`, from the judge's own ledgers.
func (tl *Timeline) explain() {
	st, outages, workers := tl.st, tl.st.outages(), runtime.GOMAXPROCS(0)
	slices.SortFunc(tl.refusals, func(a, b refusal) int { return a.sent.Compare(b.sent) })
	stretches := slices.Collect(slices.Chunk(tl.refusals, 1+len(tl.refusals)/(8*workers)))
	parallel(len(stretches), workers, func(i int) {
		ledgers := st.fleet.newStandings(outages)
		for _, r := range stretches[i] {
			why := ledgers.causeOf(r, tl.operands.of(r.Expr))
			st.stats.count("incomplete_refusals", why.String())
			if why >= notTaken {
				st.stats.note(&Answer{Query: r.Query, Sent: r.sent}, Verdict{Name: why.String(), Detail: "refused as incomplete"})
			}
			tl.at(r.due, func(*Bucket) { r.refused = max(r.refused, why) })
		}
	})
}

// An operand has the ids of the hosts that a selector has matched at any time.
type operand []int32

// operands finds those of each expression, up to a time, and of each selector only once.
type operands struct {
	fleet              *Fleet
	until              Millis
	byExpr, bySelector sync.Map
}

func (f *Fleet) newOperands(until Millis) *operands { return &operands{fleet: f, until: until} }

func remembered[V any](m *sync.Map, key string, find func() V) V {
	known, ok := m.Load(key)
	if !ok {
		known, _ = m.LoadOrStore(key, sync.OnceValue(find))
	}
	return known.(func() V)()
}

// of gives none for a question about presence, since nobody's absence is a reason to refuse it.
func (o *operands) of(expr string) []operand {
	return remembered(&o.byExpr, expr, func() (all []operand) {
		root, err := promParser.ParseExpr(expr)
		if err != nil || aboutPresence(expr) {
			return nil
		}
		for _, matchers := range parser.ExtractSelectors(root) {
			q := Query{Start: o.fleet.epoch, End: o.until, Step: o.fleet.interval}.with(&parser.VectorSelector{LabelMatchers: matchers})
			all = append(all, remembered(&o.bySelector, q.Expr, func() operand {
				s, _ := o.fleet.scope(q)
				ids := make(operand, len(s.hosts))
				for i, h := range s.hosts {
					ids[i] = int32(h.id)
				}
				return ids
			}))
		}
		slices.SortStableFunc(all, func(a, b operand) int { return len(a) - len(b) }) // A small one may spare causeOf the others.
		return slices.CompactFunc(all, slices.Equal)
	})
}

// A standing is what a host's ledger says to every query that is sent in some stretch of time.
type standing struct {
	from, to          time.Duration // that stretch, from standings.origin
	born              Millis
	owed, late        Millis // when its first unacknowledged scrape is due, and the first of its backlog
	isNew, gone, dead bool
}

// A history is the rest of a standing, which is read only of a host that is behind.
type history struct {
	backlog
	oldest, flush           Millis // the time of its first unacknowledged scrape, and its sender's flush or -forever
	heldFrom, heldTo, until Millis // excusedUntil(t) is until, for t in [heldFrom, heldTo)
}

// standings explains refusals, fastest in the order that they were sent. It reads a ledger again only when that has more to say.
type standings struct {
	fleet   *Fleet
	outages [][2]Millis
	origin  time.Time
	hosts   []standing // by id, like the next
	behind  []history
}

func (f *Fleet) newStandings(outages [][2]Millis) *standings {
	return &standings{f, outages, time.Now(), make([]standing, len(f.hosts)), make([]history, len(f.hosts))}
}

func (ss *standings) read(id int32, sent time.Time) {
	f, h := ss.fleet, ss.fleet.hosts[id]
	acked, longAgo := h.ackedBy(sent), h.ackedBy(sent.Add(-longestCatchUp))
	s, past := &ss.hosts[id], &ss.behind[id]
	*s = standing{from: sent.Sub(ss.origin), to: math.MaxInt64, born: f.timeOf(h, h.first), owed: f.dueAt(h, acked), late: forever,
		isNew: acked <= h.first, gone: acked > h.last, dead: acked == int(h.end.Load())}
	past.backlog, past.oldest, past.flush = f.backlogAt(h, sent), f.timeOf(h, acked), -forever
	if past.found {
		s.late = f.dueAt(h, past.scrape)
	}
	if h.feeds != nil {
		past.flush = h.feeds[0].Flush
	}
	changesAt := func(t time.Time) {
		if t.After(sent) {
			s.to = min(s.to, t.Sub(ss.origin))
		}
	}
	for _, push := range h.history {
		changesAt(push.acked.Add(longestCatchUp))
	}
	h.locked(func() {
		if i := acked - h.preloaded; i < len(h.acked) {
			changesAt(h.acked[i])
		}
		if i := longAgo - h.preloaded; i < len(h.acked) {
			changesAt(h.acked[i].Add(longestCatchUp))
		}
	})
}

func (ss *standings) excusedUntil(id int32, t Millis) Millis {
	past := &ss.behind[id]
	if t < past.heldFrom || t >= past.heldTo {
		h := ss.fleet.hosts[id]
		past.heldFrom, past.heldTo, past.until = -forever, forever, h.excusedUntil(t, ss.outages)
		narrow := func(hold [2]Millis) {
			if hold[0] <= t {
				past.heldFrom = max(past.heldFrom, hold[0])
			} else {
				past.heldTo = min(past.heldTo, hold[0])
			}
		}
		h.eachHold(narrow)
		for _, outage := range ss.outages {
			narrow(outage)
		}
	}
	return past.until
}

// causeOf is the most innocent cause that any operand gives.
func (ss *standings) causeOf(r refusal, operands []operand) cause {
	why, least := nobodyMissing, r.param("min_coverage", 0.9)
	for _, hosts := range operands {
		if why > heldBack && least > 0 {
			why = min(why, ss.causeAmong(&r, hosts, least))
		}
	}
	return why
}

// causeAmong asks whether enough of one operand's hosts were behind. To refuse is to withhold every group at every
// step, and if each group is under min_coverage from its first step, so are all their hosts together.
func (ss *standings) causeAmong(r *refusal, hosts operand, least float64) cause {
	f, at := ss.fleet, r.sent.Sub(ss.origin)
	sent, done := Millis(r.sent.UnixMilli()), Millis(r.done.UnixMilli())
	enough := 1 + sort.Search(len(hosts), func(i int) bool { return !covered(len(hosts)-i-1, i+1, least) }) // whatever the others did
	var behind [nobodyMissing]int
	all := 0
	for _, id := range hosts {
		s := &ss.hosts[id]
		if at < s.from || at >= s.to {
			ss.read(id, r.sent)
		}
		if s.born > r.End || s.gone || s.isNew && f.hosts[id].sentBy(r.done) == f.hosts[id].first {
			continue // It has not come yet, or has gone.
		}
		all++
		firstStep := min(max(r.Start, s.born)+r.Step, r.End)
		needed := min(done, firstStep+f.interval)
		past := &ss.behind[id]
		owes, catchesUp := s.owed <= needed, r.catchingUp && s.late <= needed && past.shownBy(r.done)
		if !owes && !catchesUp {
			continue
		}
		until := ss.excusedUntil(id, done)
		awaitsFlush := past.oldest > max(until, sent-past.flush) // It has caught up otherwise.
		switch {
		case owes && s.dead:
			behind[heldBack]++
		case owes && !awaitsFlush:
			behind[causeAfter(until, sent)]++
		case catchesUp:
			behind[max(inBacklog, causeAfter(until, sent-Millis(longestCatchUp.Milliseconds())))]++
		}
		if behind[heldBack] == enough {
			return heldBack
		}
	}
	missing := 0
	for why := heldBack; why < nobodyMissing; why++ {
		if missing += behind[why]; missing > 0 && !covered(all-missing, missing, least) {
			return why
		}
	}
	return nobodyMissing
}
