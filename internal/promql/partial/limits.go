package partial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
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
	// Compiling has baseTime too, and this for each series.
	compileTime = 20 * time.Microsecond

	// A kernel looks at the clock each time that it has handled so many values.
	checkEvery = 1 << 19
	// longestCheck is the most that counts between two looks. The rest is taken for a pause of the process.
	longestCheck = 200 * time.Millisecond
)

// Working counts what views hold while they are evaluated, so that it is not taken for the memory of series.
// It is of the process, as its memory is, and sets no limit.
var Working = share.Room{Bytes: 1 << 60}

// Panics counts those that views have caused in this process.
var Panics atomic.Uint64

// ErrOverrun is in the error of an evaluation that passed a limit. Whoever gets it must drop the view,
// since the next step would cost as much.
var ErrOverrun = cells.ErrOverrun

// ErrRawStore is in the error of an evaluation whose raw store could not be read. It says nothing of the view.
var ErrRawStore = errors.New("the samples cannot be read")

func overrun(why any) error { return fmt.Errorf("%w: %v", ErrOverrun, why) }

func (f *Frame) allowance(t *Task, g engine.Grid) time.Duration {
	var step time.Duration
	for _, i := range t.Series {
		samples := int(t.View.Def.Reach / usualInterval)
		if f.columns == nil {
			samples = len(f.series[i].Floats) + len(f.series[i].Histograms)
		}
		step += seriesTime + sampleTime*time.Duration(samples)
	}
	return min(baseTime+step*time.Duration(g.Len()), cmp.Or(f.maxTime, longestTime))
}

// checkLabels gives up a view whose results have labels out of all proportion to its series'.
func (f *Frame) checkLabels(t *Task, results promql.Matrix) error {
	var longest, read uint64
	for _, s := range results {
		longest = max(longest, s.Metric.ByteSize())
	}
	for i := 0; i < len(t.Series) && longest > labelGrowth*read+spareLabelBytes; i++ {
		read = max(read, f.names.At(int(t.Series[i])).ByteSize())
	}
	if longest > labelGrowth*read+spareLabelBytes {
		return overrun(fmt.Sprintf("it makes labels of %d bytes from series that have %d", longest, read))
	}
	return nil
}

// A stopwatch times a kernel. Nearly all end before its first look at the clock.
type stopwatch struct {
	task    *Task
	values  int
	checked time.Time
	elapsed time.Duration
}

// spend counts values that the running kernel has handled, and reports whether it may go on.
func (f *Frame) spend(values int) bool {
	if f.watch.values += values; f.watch.values >= checkEvery {
		f.checkTime()
	}
	return f.result.Err == nil
}

func (f *Frame) checkTime() {
	w, now := &f.watch, time.Now()
	if !w.checked.IsZero() {
		w.elapsed += min(now.Sub(w.checked), longestCheck)
	}
	w.values, w.checked = 0, now
	if allowed := f.allowance(w.task, f.grid); w.elapsed > allowed {
		f.result.Err = overrun(fmt.Sprintf("it took more than %s", allowed))
	}
}

// evalWithin runs the engine inside the limits. It tries twice, in case the process was paused.
func (f *Frame) evalWithin(t *Task, g engine.Grid, raw storage.Queryable) (v parser.Value, annos annotations.Annotations, err error) {
	allowed := f.allowance(t, g)
	for range 2 {
		limit := meter.Cost{Bytes: min(cmp.Or(f.MaxBytes, maxBytes), maxBytes, baseBytes+seriesBytes*int64(len(t.Series))), Work: 2 * allowed.Nanoseconds() / 30}
		metered := &meter.Context{Context: context.Background(), Meter: meter.Meter{Limit: limit, Room: &Working}}
		ctx, cancel := context.WithTimeout(metered, allowed)
		v, annos, err = engine.Eval(ctx, t.View.Def.Expr, g, engine.Input{Raw: raw, MaxSamples: maxSamples, Apart: true})
		late := err != nil && ctx.Err() != nil
		cancel()
		metered.Meter.Close()
		if _, tooMany := errors.AsType[promql.ErrTooManySamples](err); tooMany || errors.Is(err, meter.ErrLimit) {
			return nil, nil, overrun(err)
		} else if !late {
			return v, annos, err
		}
	}
	return nil, nil, overrun(fmt.Sprintf("it took more than %s", allowed))
}
