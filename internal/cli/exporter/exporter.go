// Package exporter copies a cluster's samples into Prometheus's blocks.
//
// It goes through time in periods. For each it asks for the gaps, which fixes a cut, and then streams the series at that cut into a block.
//
// What must hold:
//
//  1. A block in the folder is whole: it has every series of its period, and its record has all that those lack.
//  2. A stream that breaks is taken up after its last series, at the same cut. If the cut has ended early, as by a deletion, the
//     block is begun again. Only one that outlasts its cut, or has lost several, has more than one; each series is still at one.
//  3. A folder has the blocks of one job, from one cluster, as one team sees it.
package exporter

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/cli/client"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

const (
	// timeout outlasts an election, a restart, or the wait for a producer to be declared absent.
	timeout    = 2 * time.Minute
	retryAfter = 500 * time.Millisecond
	// A block is begun again only so often, and only while that costs less than a cut lasts. So every export ends.
	mostRestarts, restartWithin = 2, 10 * time.Minute
)

// A Cluster is as client.Client.
type Cluster interface {
	Gaps(ctx context.Context, selector string, from, to int64) (apiv1.Gaps, error)
	Stream(ctx context.Context, r client.Read, visit func(labels.Labels, []prompb.Chunk) error) error
}

// A Record says what one period's block has, and lacks.
type Record struct {
	From    int64       `json:"from"`
	To      int64       `json:"to"`
	Block   string      `json:"block,omitempty"` // unless there are no samples
	Series  int         `json:"series"`
	Samples int         `json:"samples"`
	Cuts    []string    `json:"cuts"`
	Gaps    []apiv1.Gap `json:"gaps,omitempty"`
}

// A Result is of all of an export's runs.
type Result struct {
	From    int64       `json:"from"`
	To      int64       `json:"to"`
	Blocks  int         `json:"blocks"`
	Samples int         `json:"samples"`
	Gaps    []apiv1.Gap `json:"gaps"` // the first ListedGaps
	// GapCount counts a gap once for each period that it is in.
	GapCount int `json:"gap_count"`
}

// ListedGaps bounds a result. The records have all.
const ListedGaps = 1000

func (r *Result) addGaps(gaps []apiv1.Gap) {
	r.GapCount += len(gaps)
	r.Gaps = append(r.Gaps, gaps[:min(len(gaps), ListedGaps-len(r.Gaps))]...)
}

// Progress may be read while an export runs.
type Progress struct {
	Periods, Done, Samples atomic.Int64
	// Say is told why the export waits, or goes back.
	Say func(format string, args ...any)
}

type export struct {
	Job
	*Progress
	cluster Cluster
	folder  *folder
	plan    *plan

	failingSince time.Time // zero unless the cluster has failed since it last gave a series or ended a period
	said         string
}

// Run does what is left of a job in a folder.
func Run(ctx context.Context, cluster Cluster, dir string, job Job, progress *Progress) (Result, error) {
	e := &export{Job: job, Progress: progress, cluster: cluster}
	now, err := e.firstLook(ctx)
	if err != nil {
		return Result{}, err
	} else if job.From != nil && *job.From > now.Taken {
		return Result{}, fmt.Errorf("--from is %s, which is in the future; give it in seconds, and not in milliseconds", TimeText(*job.From))
	} else if e.folder, err = openFolder(dir); err != nil {
		return Result{}, err
	}
	defer e.folder.lock.Release()
	if err := e.fixPlan(now); err != nil {
		return Result{}, err
	}
	result, err := e.exportAll(ctx)
	if isRecent := e.plan.Recent != 0 && e.plan.To >= e.plan.Recent; isRecent && err == nil {
		e.Say("A Prometheus 2 loses its own last hours if it is given two exports of those. End any other with --until %s.", TimeText(e.plan.Recent-1))
	}
	if ctx.Err() != nil && err != nil {
		err = errors.New("the export was interrupted")
	}
	if _, isForGood := errors.AsType[forGood](err); err != nil && !isForGood {
		err = fmt.Errorf("%w; the blocks in %s are whole, and the same command carries on", err, dir)
	}
	return result, err
}

// forGood marks an error that the same command would meet again.
type forGood struct{ error }

// firstLook does not wait for a server that has never replied, whose address may be wrong.
func (e *export) firstLook(ctx context.Context) (apiv1.Gaps, error) {
	for {
		now, err := e.cluster.Gaps(ctx, e.selector(), 0, 0)
		if _, replied := errors.AsType[client.Declined](err); !replied {
			return now, err
		} else if err := e.await(ctx, err); err != nil {
			return now, err
		}
	}
}

func (e *export) fixPlan(now apiv1.Gaps) (err error) {
	if e.plan, err = readJSON[plan](e.folder.planFile()); err != nil {
		return err
	} else if e.plan == nil {
		e.plan = e.planAt(now)
		if e.From == nil && now.Earliest < now.KeptFrom {
			e.Say("Leaving out what is from before %s, which is beyond the retention. Give --from for the archives of recording rules.", TimeText(now.KeptFrom))
		}
		return writeJSON(e.folder.planFile(), e.plan)
	} else if e.plan.Arguments != e.arguments() || e.plan.BlockLength != e.BlockLength.Milliseconds() {
		return fmt.Errorf("%s has an export with other arguments. Carry on with %s, or give a new folder", e.folder.dir, e.plan.Arguments)
	} else if err := e.plan.origin.differs(originOf(now)); err != nil {
		return err
	}
	e.Say("Carrying on with the export up to %s.", TimeText(e.plan.To))
	return nil
}

func (e *export) exportAll(ctx context.Context) (Result, error) {
	result := Result{From: e.plan.From, To: e.plan.To, Gaps: []apiv1.Gap{}}
	result.addGaps(e.plan.Beyond)
	for range e.plan.periods() {
		e.Periods.Add(1)
	}
	for from, to := range e.plan.periods() {
		r, err := e.folder.finished(from)
		if err == nil && r == nil {
			r, err = e.exportPeriod(ctx, from, to)
		}
		if err != nil {
			return result, err
		} else if r.Block != "" {
			result.Blocks++
		}
		result.Samples += r.Samples
		result.addGaps(r.Gaps)
		e.Done.Add(1)
		e.Samples.Store(int64(result.Samples))
	}
	return result, nil
}

var errBeginAgain = errors.New("the block's cut has ended")

func (e *export) exportPeriod(ctx context.Context, from, to int64) (*Record, error) {
	before := e.Samples.Load()
	for restarts := 0; ; restarts++ {
		r := &Record{From: from, To: to}
		if err := e.writeBlock(ctx, r, restarts < mostRestarts); !errors.Is(err, errBeginAgain) {
			return r, err
		}
		e.Samples.Store(before)
		e.Say("Beginning the block from %s again, since some of its samples were deleted or its server has restarted.", TimeText(from))
	}
}

// writeBlock fills in a record, and saves it with its block.
func (e *export) writeBlock(ctx context.Context, r *Record, mayRestart bool) error {
	b, err := newBlockWriter(e.folder.unfinished())
	defer b.discard()
	for began := time.Now(); err == nil; {
		if err = e.fixCut(ctx, r); err == nil {
			err = e.read(ctx, r, b)
		}
		if declined, _ := errors.AsType[client.Declined](err); declined.Reason != refusal.CutExpired {
			break
		} else if mayRestart && time.Since(began) < restartWithin {
			return errBeginAgain
		}
		err = e.pauseUnlessHopeless(ctx, err)
	}
	if err == nil {
		err = e.noteExpired(ctx, r)
	}
	if r.Series, r.Samples = int(b.meta.Stats.NumSeries), int(b.meta.Stats.NumSamples); err == nil && r.Series > 0 {
		// A Prometheus passes over such a block when it joins neighbours, which would lose the hint that protects its head.
		b.meta.Compaction.Failed = e.plan.Recent != 0 && r.From >= e.plan.Recent
		r.Block, err = b.meta.ULID.String(), b.finish(ctx)
	}
	if err != nil {
		return err
	}
	e.failingSince = time.Time{}
	return e.folder.save(r)
}

// fixCut adds a cut to a record, with its gaps. It waits for the samples of a period that is just ending.
func (e *export) fixCut(ctx context.Context, r *Record) error {
	for began := time.Now(); ; {
		at, err := e.gaps(ctx, r.From, r.To)
		if err != nil {
			return err
		} else if at.Watermark < r.To && time.Since(began) < timeout {
			e.sayOnce("Waiting for the samples up to " + TimeText(r.To))
			if !pause.For(ctx, retryAfter) {
				return ctx.Err()
			}
			continue
		} else if at.Watermark < r.To {
			at.Gaps = append(at.Gaps, apiv1.Gap{From: max(r.From, at.Watermark+1), To: r.To, Why: whyToCome})
		}
		if at.Copies > 0 {
			e.sayOnce(`Leaving out a Prometheus's copies of the results of recording rules, or its ALERTS of alerts that the cluster has too. --match '{__sent__=""}' has them`)
		}
		known := map[apiv1.Gap]bool{}
		for _, gap := range r.Gaps {
			known[gap] = true
		}
		r.Cuts, r.Gaps = append(r.Cuts, at.Cut), append(r.Gaps, slices.DeleteFunc(at.Gaps, func(gap apiv1.Gap) bool { return known[gap] })...)
		return nil
	}
}

func (e *export) gaps(ctx context.Context, from, to int64) (apiv1.Gaps, error) {
	for {
		at, err := e.cluster.Gaps(ctx, e.selector(), from, to)
		if err == nil {
			if err := e.plan.origin.differs(originOf(at)); err != nil {
				return at, forGood{err}
			}
			return at, nil
		} else if err := e.await(ctx, err); err != nil {
			return at, err
		}
	}
}

// read adds to a block the series that it lacks, at the record's last cut.
func (e *export) read(ctx context.Context, r *Record, b *blockWriter) error {
	for {
		var unwritten error
		read := client.Read{Matchers: e.Matchers, From: r.From, To: r.To, Cut: r.Cuts[len(r.Cuts)-1], After: b.last}
		err := e.cluster.Stream(ctx, read, func(series labels.Labels, chunks []prompb.Chunk) error {
			had := b.meta.Stats.NumSamples
			unwritten = b.add(series, chunks)
			e.Samples.Add(int64(b.meta.Stats.NumSamples - had))
			e.failingSince = time.Time{}
			return unwritten
		})
		if err == nil || unwritten != nil {
			return err
		} else if _, replied := errors.AsType[client.Declined](err); !replied {
			err = fmt.Errorf("the stream has broken off: %w", err)
		}
		if err := e.await(ctx, err); err != nil {
			return err
		}
	}
}

// noteExpired comes after a period is read, so that it covers what the retention has taken meanwhile.
func (e *export) noteExpired(ctx context.Context, r *Record) error {
	if e.From == nil && r.From == e.plan.From { // It was to begin wherever the samples do.
		return nil
	}
	now, err := e.gaps(ctx, 0, 0)
	r.Gaps = append(r.Gaps, expired(r.From, r.To, now.KeptFrom)...)
	return err
}

// await returns nil once a request to the cluster that has failed should be made again.
func (e *export) await(ctx context.Context, err error) error {
	declined, replied := errors.AsType[client.Declined](err)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case declined.Status == http.StatusTooManyRequests: // An export makes way for as long as it is told to.
		e.failingSince = time.Time{}
	case replied && declined.Status < http.StatusInternalServerError:
		return err
	}
	return e.pauseUnlessHopeless(ctx, err)
}

func (e *export) pauseUnlessHopeless(ctx context.Context, err error) error {
	if e.failingSince.IsZero() {
		e.failingSince = time.Now()
	} else if time.Since(e.failingSince) > timeout {
		return fmt.Errorf("the cluster has given nothing for %s: %v", timeout, err)
	}
	e.sayOnce("Trying again: " + err.Error())
	if !pause.For(ctx, retryAfter) {
		return ctx.Err()
	}
	return nil
}

func (e *export) sayOnce(text string) {
	if text != e.said {
		e.said = text
		e.Say("%s.", text)
	}
}
