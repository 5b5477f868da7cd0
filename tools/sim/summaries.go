package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/slabs"
)

// summarize hands the shard its plan, and does a little of the work on its summaries between reads of the log.
// Jobs last for many turns, so they end at a position that late samples have since passed. Some replicas
// copy from others, which may be ahead, behind or on another plan.
func (r *replica) summarize() {
	s, t := r.server, r.core.Summaries()
	chance := func(p float64) bool { return s.summaryRandom.Float64() < p }
	s.skipDraws()
	if r.caughtUp && r.plan != s.plan {
		r.plan = s.plan
		t.SetPlan(r.plan)
	}
	if r.plan == nil {
		return
	}
	if others := r.others(); len(others) > 0 && chance(0.1) {
		reply, err := others[s.summaryRandom.IntN(len(others))].core.Summaries().Stream(nil, r.subscription.Request(), nil)
		s.must(err)
		s.must(r.subscription.Take(reply, nil))
	}
	for i, next := range []func() *slabs.Work{t.NewSteps, t.Round, t.Wanted, t.History} {
		switch {
		case r.jobs[i] != nil:
			for r.jobs[i] != nil && chance(0.5) {
				if !r.jobs[i].Step(context.Background()) {
					if err := r.jobs[i].Err(); !errors.Is(err, rosterview.ErrExpired) { // Time may have leapt.
						s.must(err)
					}
					r.jobs[i] = nil
				}
			}
		case chance(0.2):
			work := next()
			if others := r.others(); len(others) > 0 && slabs.Kind(i) >= slabs.Wanted && !work.Empty() && chance(0.5) {
				reply, err := others[s.summaryRandom.IntN(len(others))].core.Summaries().Reply(nil, work.Request())
				s.must(err)
				s.must(work.Adopt(reply, nil))
			}
			if !work.Empty() {
				r.jobs[i] = work.Start()
			}
		}
	}
}

// serveReaders is what happens while a query waits.
func (s *server) serveReaders() {
	s.reached["waits for summaries"]++
	for _, r := range s.replicas {
		t := r.core.Summaries()
		if err := errors.Join(t.NewSteps().Do(), t.ServeReaders()); !errors.Is(err, rosterview.ErrExpired) {
			s.must(err)
		}
	}
	s.waited = true
}

// saveSummaries keeps every file, since a disk may come back with an old one.
func (r *replica) saveSummaries() {
	var file bytes.Buffer
	r.server.must(r.core.Summaries().Save(&file, fmt.Sprint(r.server.history), func() int64 { return 0 }))
	if r.server.summaries == nil {
		r.server.summaries = map[*log][][]byte{}
	}
	r.server.summaries[r.log] = append(r.server.summaries[r.log], file.Bytes())
}

// loadSummaries takes the newest file, an older one, or one with a bit flipped or its end missing.
func (r *replica) loadSummaries() {
	s, files := r.server, r.server.summaries[r.log]
	if len(files) == 0 {
		return
	}
	file := bytes.Clone(files[len(files)-1])
	switch s.random.IntN(6) {
	case 0:
		file = files[s.random.IntN(len(files))]
	case 1:
		file[s.random.IntN(len(file))] ^= 1 << s.random.IntN(8)
	case 2:
		file = file[:s.random.IntN(len(file))]
	}
	if _, err := r.core.Summaries().Load(file, fmt.Sprint(s.history)); err != nil {
		s.reached["damaged summaries"]++
	}
}

func (s *server) count(c slabs.Counts) {
	for name, n := range map[string]uint64{"partials accepted": c.Accepted, "partials rejected": c.Rejected, "repairs": c.Repairs,
		"rebuilds": c.Rebuilds, "mends": c.Mended, "steps copied": c.Copied, "steps loaded": c.Loaded} {
		s.reached[name] += int(n)
	}
}
