package shard

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// passWidth keeps tasks whose offsets are far apart from sharing a read of everything between.
const passWidth = int64(time.Hour / time.Millisecond)

// A worker is what the summaries know about one producer.
type worker struct {
	*roster.Producer
	summarized int64 // its partials are in the tables up to here
	next       int64 // no task has a step between summarized and this
	exposed    int64 // answers may have covered it up to here, from before they could match it
	trusted    int64 // the last step at which its collector's partial was used

	hasCollector  bool
	collectorPlan uint64

	bound      bool
	generation uint64
	horizon    int64           // when it was bound
	names      []labels.Labels // the roster's, then any that it has forgotten but the plan still reads
	tasks      []task
}

type task struct {
	partial.Task
	table   *table
	namedAt uint32 // table.renamed, when it last named its groups
}

// checkNames has the task name its groups again if its table may have forgotten some.
func (t *task) checkNames() {
	if t.namedAt != t.table.renamed {
		t.Rename()
		t.namedAt = t.table.renamed
	}
}

func (s *Shard) worker(p *roster.Producer) *worker {
	for len(s.workers) <= p.Index {
		// No table holds anything of a producer that has no samples yet, or that no job has reached.
		p := s.roster.Producers()[len(s.workers)]
		s.workers = append(s.workers, &worker{Producer: p, summarized: max(s.roster.Clock(), p.Settled(0)), exposed: batch.Never, trusted: batch.Never})
	}
	return s.workers[p.Index]
}

// bind works out a producer's tasks anew if its series have changed.
func (s *Shard) bind(w *worker) error {
	names, generation := w.Names()
	if s.plan == nil || w.bound && generation == w.generation {
		return nil
	}
	w.bound, w.generation, w.names, w.tasks = true, generation, slices.Clip(names), nil
	w.horizon = s.horizon()
	if span := (batch.Span{From: w.horizon, To: w.Forgotten()}); span.From < span.To {
		saved, err := s.raw.list(span, labels.MustNewMatcher(labels.MatchEqual, s.label, w.ID))
		if err != nil {
			return err
		}
		for _, l := range saved {
			if _, ok := w.Find(l); !ok {
				w.names = append(w.names, l)
			}
		}
	}
	s.addTasks(w, s.plan.Index())
	return nil
}

// addTasks binds the views of an index that the producer can feed and has no task for.
func (s *Shard) addTasks(w *worker, ix *plan.Index) {
	had := w.tasks
	for _, m := range ix.Match(w.names) {
		t := s.tables[m.View.ID]
		if t == nil || t.closed || slices.ContainsFunc(had, func(o task) bool { return o.table == t }) {
			continue
		}
		if why := s.budget.CheckProducer(w.ID, m.View.Def, len(m.Series)); why != "" {
			s.close(t, why)
			continue
		}
		bound := partial.Bind(m, w.names, t.program)
		w.tasks, w.next, t.program = append(w.tasks, task{Task: bound, table: t, namedAt: t.renamed}), batch.Never, bound.Program
		if at, known := slices.BinarySearch(t.feeders, int32(w.Index)); !known {
			t.feeders = slices.Insert(t.feeders, at, int32(w.Index))
		}
	}
	if len(w.tasks) > len(had) {
		w.tasks = slices.Clone(w.tasks) // There are many, and they stay for long.
	}
}

// An evaluator is the memory that evaluations share.
type evaluator struct {
	frame partial.Frame
	runs  []run
}

type run struct {
	task *task
	grid engine.Grid
}

// evaluate computes a producer's partials from its raw samples. choose says over which times each
// task is wanted; only the steps at which its table holds the producer are taken.
func (s *Shard) evaluate(w *worker, choose func(*task) batch.Span, visit func(*task, engine.Grid, *partial.Result)) error {
	if err := s.bind(w); err != nil {
		return err
	}
	e, saved := &s.evaluator, w.Saved()
	w.tasks = slices.DeleteFunc(w.tasks, func(t task) bool { return t.table.closed })
	e.runs = e.runs[:0]
	for i := range w.tasks {
		t := &w.tasks[i]
		def, span := t.View.Def, choose(t)
		after := max(span.From, s.since(t.table, w)-1, saved.From+def.Lag)
		if g := partial.Steps(after, min(span.To, saved.To+def.Reach-1), def.Step); g.Start <= g.End {
			e.runs = append(e.runs, run{t, g})
		}
	}
	pass := func(r run) int { return int(r.task.View.Def.Lag / passWidth) }
	slices.SortStableFunc(e.runs, func(a, b run) int { return pass(a) - pass(b) })
	for rest := e.runs; len(rest) > 0; {
		n := 1
		for n < len(rest) && pass(rest[n]) == pass(rest[0]) {
			n++
		}
		err := s.load(w, rest[:n])
		if err != nil && !errors.Is(err, rawstore.ErrDamaged) && !errors.Is(err, rawstore.ErrLost) {
			return err
		}
		for _, r := range rest[:n] {
			if err != nil {
				s.fail(r.task.table, r.grid.Start, r.grid.End)
			} else if t := r.task; !t.table.closed {
				visit(t, r.grid, s.run(t, r.grid))
			}
		}
		rest = rest[n:]
	}
	return nil
}

// load gives the frame the samples that the runs need.
func (s *Shard) load(w *worker, runs []run) error {
	want, through := s.raw.want(len(w.names)), batch.Never
	for _, r := range runs {
		def := r.task.View.Def
		through = max(through, r.grid.End-def.Lag)
		for _, i := range r.task.Series {
			want[i] = min(want[i], r.grid.Start-def.Reach)
		}
	}
	series, err := s.raw.read(w.Producer, w.names, through)
	s.evaluator.frame.Load(w.names, series)
	return err
}

// run evaluates one task, and gives its table all that came of it but the rows.
func (s *Shard) run(t *task, g engine.Grid) *partial.Result {
	t.checkNames()
	r := s.evaluator.frame.Evaluate(&t.Task, g)
	s.name(t.table, r.Groups)
	s.note(t.table, r.Notes, g)
	if errors.Is(r.Err, partial.ErrOverrun) {
		s.close(t.table, r.Err.Error())
	} else if r.Err != nil {
		s.fail(t.table, g.Start, g.End)
	}
	return r
}

// addAll is the visitor that merges a result into its table.
func (s *Shard) addAll(t *task, g engine.Grid, r *partial.Result) {
	for i := range g.Len() {
		s.add(t.table, g.At(i), r.Rows(i))
	}
}
