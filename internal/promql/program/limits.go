package program

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/sched/meter"
	"vouch/internal/sched/share"
)

// The limits on one evaluation of one view for one producer. Nobody waits for it who could cancel it.
const (
	maxSamples = 10_000_000
	maxBytes   = 512 << 20
	// Every shard evaluates several views at once, so one that has few series gets far less.
	baseBytes, seriesBytes = 64 << 20, 1 << 20
	// A result's labels are copied into every block of steps, and sent to the other replicas. So they may be only
	// labelGrowth times those of the largest series that the view reads, and spareLabelBytes more.
	labelGrowth, spareLabelBytes = 4, 2 << 10

	// An evaluation has baseTime, and at each step many times what a plain function of its input takes.
	baseTime, seriesTime, sampleTime = 500 * time.Millisecond, 3 * time.Microsecond, 5 * time.Nanosecond
	longestTime                      = 15 * time.Second
	// usualInterval is taken for the milliseconds between samples that have not been counted.
	usualInterval = 5000

	// A routine looks at the clock each time that it has handled so many values.
	checkEvery = 1 << 19
	// longestCheck is the most that counts between two looks. The rest is taken for a pause of the process.
	longestCheck = 200 * time.Millisecond
)

// A run's time is shared out by the values that each view has handled.
const (
	valueTime        = 15 * time.Nanosecond // of the engine's counts as one
	aggregatesWeight = 500                  // reading those of a series counts as so many
)

// Working counts what views hold while they are evaluated, so that it is not taken for the memory of series.
// It is of the process, as its memory is, and sets no limit.
var Working = share.Room{Bytes: 1 << 60}

// Panics counts those that views have caused in this process.
var Panics atomic.Uint64

// ErrUnreadable is in the error of an evaluation whose source could not be read. It says nothing of the view.
var ErrUnreadable = errors.New("the samples cannot be read")

// overrun is the error of an evaluation that has passed a limit. Its view must be dropped, since the next step would cost as much.
func overrun(why any) error { return fmt.Errorf("%w: %v", cells.ErrOverrun, why) }

func (f *Frame) allowance(t *task, g engine.Grid) time.Duration {
	var step time.Duration
	for _, i := range f.program.seriesOf(t.binding) {
		samples := int(t.def.Reach / usualInterval)
		if m := &f.machine; m.origin == fromSamples {
			samples = len(m.samples[i].Floats) + len(m.samples[i].Histograms)
		}
		step += seriesTime + sampleTime*time.Duration(samples)
	}
	return min(baseTime+step*time.Duration(g.Len()), cmp.Or(f.MaxTime, longestTime))
}

// checkResults gives up a view whose results are out of all proportion to its series.
func (f *Frame) checkResults(series []int32, results promql.Matrix, g engine.Grid) error {
	if len(results)*g.Len() > maxSamples {
		return overrun("it has too many results")
	}
	var longest, read uint64
	for _, s := range results {
		longest = max(longest, s.Metric.ByteSize())
	}
	for i := 0; i < len(series) && longest > labelGrowth*read+spareLabelBytes; i++ {
		read = max(read, f.machine.names.At(int(series[i])).ByteSize())
	}
	if longest > labelGrowth*read+spareLabelBytes {
		return overrun(fmt.Sprintf("it makes labels of %d bytes from series that have %d", longest, read))
	}
	return nil
}

// A stopwatch times a routine. Nearly all end before its first look at the clock.
type stopwatch struct {
	frame *Frame
	task  *task

	spent, spentAtCheck int // values
	checked             time.Time
	elapsed             time.Duration
}

func (w *stopwatch) start(f *Frame, t *task) {
	w.frame = f
	w.task = t
	w.spent = 0
	w.spentAtCheck = 0
	w.elapsed = 0
}

// spend counts values that the running routine has handled, and reports whether it may go on.
func (m *machine) spend(values int) bool {
	m.watch.spent += values
	if m.watch.spent >= m.watch.spentAtCheck+checkEvery {
		m.checkTime()
	}
	return m.err == nil
}

func (m *machine) checkTime() {
	w, now := &m.watch, time.Now()
	if w.spentAtCheck > 0 {
		w.elapsed += min(now.Sub(w.checked), longestCheck)
	}
	w.spentAtCheck = w.spent
	w.checked = now
	if allowed := w.frame.allowance(w.task, m.grid); w.elapsed > allowed {
		m.err = overrun(fmt.Sprintf("it took more than %s", allowed))
	}
}

// evalWithin runs the engine inside the limits. It tries twice, in case the process was paused.
func (f *Frame) evalWithin(t *task, g engine.Grid, raw storage.Queryable) (promql.Matrix, annotations.Annotations, error) {
	allowed := f.allowance(t, g)
	for range 2 {
		limit := meter.Cost{Bytes: min(cmp.Or(f.MaxBytes, maxBytes), maxBytes, baseBytes+seriesBytes*int64(t.routine.inputs)), Work: 2 * allowed.Nanoseconds() / 30}
		metered := &meter.Context{Context: context.Background(), Meter: meter.Meter{Limit: limit, Room: &Working}}
		ctx, cancel := context.WithTimeout(metered, allowed)
		v, notes, err := engine.Eval(ctx, t.def.Expr, g, engine.Input{Raw: raw, MaxSamples: maxSamples, Apart: true})
		late := err != nil && ctx.Err() != nil
		cancel()
		metered.Meter.Close()
		if _, tooMany := errors.AsType[promql.ErrTooManySamples](err); tooMany || errors.Is(err, meter.ErrLimit) {
			return nil, nil, overrun(err)
		} else if !late {
			results, _ := v.(promql.Matrix)
			return results, notes, err
		}
	}
	return nil, nil, overrun(fmt.Sprintf("it took more than %s", allowed))
}
