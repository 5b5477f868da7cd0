package roster

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// maxLateRuns bounds one producer's record of late samples. Beyond it, old cuts expire early.
const maxLateRuns = 1 << 16

// The raw store cannot read at a log position, so what came after one is masked. Nearly all of
// that is newer than its producer's Through at the position. A lateRun records the exceptions:
// some series gained samples in a span, at or before what was then their producer's newest.
type lateRun struct {
	position uint64
	span     batch.Span
	names    []labels.Labels
	series   []byte // ascending positions in names, as uvarint differences
}

// noteLate must come before the samples can be read.
func (r *Roster) noteLate(in *Intake) {
	p := in.Producer
	type building struct {
		series []byte
		last   int32
	}
	var runs map[batch.Span]*building
	for _, s := range in.Samples {
		if s.T > p.through {
			continue
		}
		span := batch.Span{From: s.T - 1, To: s.T}
		// A series that was forgotten and has come back has older samples than its last says.
		if last := max(p.series[s.Series].last, p.forgotten); s.T > last {
			span = batch.Span{From: last, To: batch.Forever} // A scrape's series share this span.
		}
		if runs == nil {
			runs = map[batch.Span]*building{}
		}
		run := runs[span]
		if run == nil {
			run = &building{last: -1}
			runs[span] = run
		}
		if s.Series != run.last {
			run.series, run.last = binary.AppendUvarint(run.series, uint64(s.Series-run.last)), s.Series
		}
	}
	if runs == nil {
		return
	}
	r.touch(p)
	r.mu.Lock()
	defer r.mu.Unlock()
	for span, run := range runs {
		p.late = append(p.late, lateRun{r.position, span, p.names, run.series})
	}
	p.lateCount.Add(uint64(len(runs)))
	for len(p.late) > maxLateRuns && p.late[0].position < r.position {
		r.oldest, p.late = max(r.oldest, p.late[0].position), p.late[1:]
	}
}

// A Mask hides the samples that one producer has added since a position. It is for one goroutine.
type Mask struct {
	// Through is the time of the newest sample that is not hidden.
	Through int64

	roster   *Roster
	producer *Producer
	position uint64
	seen     uint64 // of the producer's lateCount
	hidden   map[uint64][]batch.Span
}

// Mask returns a producer's mask at a position.
func (r *Roster) Mask(id string, position uint64) (*Mask, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if position < r.oldest {
		return nil, ErrExpired
	}
	m := &Mask{Through: batch.Never, roster: r, producer: r.byID[id], position: position}
	if m.producer != nil && m.producer.Index < len(r.published) {
		if s, ok := r.published[m.producer.Index].at(position); ok {
			m.Through = s.Through
		}
	}
	return m, nil
}

// Hidden is the times at which a series' samples, though at or before Through, came after a position.
type Hidden []batch.Span

// Has reports whether the sample at a time is hidden.
func (h Hidden) Has(t int64) bool {
	return slices.ContainsFunc(h, func(span batch.Span) bool { return span.From < t && t <= span.To })
}

// Hidden holds for the samples that the caller has already read, since late ones keep arriving
// while a query runs.
func (m *Mask) Hidden(series labels.Labels) (Hidden, error) {
	if m.producer != nil && m.producer.lateCount.Load() != m.seen {
		if err := m.catchUp(); err != nil {
			return nil, err
		}
	}
	if m.hidden == nil {
		return nil, nil
	}
	return m.hidden[series.Hash()], nil
}

func (m *Mask) catchUp() error {
	m.roster.mu.RLock()
	runs, count, oldest := m.producer.late, m.producer.lateCount.Load(), m.roster.oldest
	m.roster.mu.RUnlock()
	if m.position < oldest {
		return ErrExpired
	}
	runs, m.seen = runs[len(runs)-int(min(uint64(len(runs)), count-m.seen)):], count
	for _, run := range runs {
		if run.position <= m.position || run.span.From >= m.Through {
			continue
		}
		if m.hidden == nil {
			m.hidden = map[uint64][]batch.Span{}
		}
		for i, rest := -1, run.series; len(rest) > 0; {
			step, n := binary.Uvarint(rest)
			i, rest = i+int(step), rest[n:]
			hash := run.names[i].Hash()
			m.hidden[hash] = append(m.hidden[hash], run.span)
		}
	}
	return nil
}
