package ruletest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// tickEvery is in milliseconds. A shard takes a longer pause for an outage of its own, in which no host is to blame.
const tickEvery = 2000

// seriesParser reads the notation of input and of expected samples.
var seriesParser = parser.NewParser(parser.Options{})

// A world is one shard with its engine, and hosts that push a test's input as a Prometheus would.
type world struct {
	engine *query.Engine
	now    atomic.Int64

	shard  *shard.Shard
	store  *rawstore.DB
	dir    string
	limits shard.Limits

	hosts        map[string][]series
	start, every int64 // of the input
	turn, turns  int   // the next, and all
}

type series struct {
	labels labels.Labels
	values []parser.SequenceValue
}

// newWorld stands just before start. The caller must call close.
func newWorld(t *Test, start int64, o Options) (*world, error) {
	w := &world{limits: o.Limits, hosts: map[string][]series{}, start: start, every: time.Duration(t.Interval).Milliseconds()}
	if err := w.read(t.InputSeries, o.ProducerLabel); err != nil {
		return nil, err
	}
	var err error
	if w.dir, err = os.MkdirTemp("", "vouch-rules-test"); err != nil {
		return nil, err
	} else if w.store, _, err = rawstore.Open(rawstore.Config{Dir: w.dir, ProducerLabel: o.ProducerLabel}); err != nil {
		return nil, errors.Join(err, os.RemoveAll(w.dir))
	}
	w.shard = shard.New(o.ProducerLabel, w.store)
	empty := plan.Build(1, nil, o.ProducerLabel, nil)
	w.shard.Summaries().SetPlan(empty)
	w.engine = query.New(query.Config{
		ProducerLabel: o.ProducerLabel,
		Shards:        func(context.Context) ([]shard.Reader, error) { return []shard.Reader{w.shard}, nil },
		Plan:          func() *plan.Plan { return empty },
		Saw:           func(string, plan.Query, bool) {},
		Summarize:     func() {},
		Budget:        exact.NewBudget(exact.Config{}),
		Now:           func() time.Time { return time.UnixMilli(w.now.Load()) },
	})
	for _, at := range []int64{start - time.Hour.Milliseconds(), start - 1} {
		if err := w.tick(at); err != nil {
			return nil, errors.Join(err, w.close())
		}
	}
	return w, nil
}

func (w *world) close() error { return errors.Join(w.store.Close(), os.RemoveAll(w.dir)) }

// read takes the last values of a series that is listed twice, as promtool does.
func (w *world) read(input []inputSeries, producerLabel string) error {
	byName := map[string]series{}
	for _, in := range input {
		name, values, err := seriesParser.ParseSeriesDesc(in.Series + " " + in.Values)
		if err != nil {
			return fmt.Errorf("the input series %.200s: %w", in.Series, err)
		}
		byName[name.WithoutEmpty().String()] = series{name.WithoutEmpty(), values}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		s := byName[name]
		host := s.labels.Get(producerLabel)
		w.hosts[host], w.turns = append(w.hosts[host], s), max(w.turns, len(s.values))
	}
	return nil
}

// lastInput is the time of the last sample.
func (w *world) lastInput() int64 { return w.start + int64(w.turns-1)*w.every }

func (w *world) tick(at int64) error {
	w.now.Store(at)
	w.shard.Begin(w.shard.Position()+1, at)
	w.shard.Tick(w.limits, false)
	return w.shard.Publish()
}

// advance lets time pass up to the next tick, or to the next samples if those come sooner.
func (w *world) advance() error {
	due := w.start + int64(w.turn)*w.every
	if next := w.now.Load() + tickEvery; w.turn >= w.turns || next < due {
		return w.tick(next)
	} else if err := w.tick(due); err != nil {
		return err
	}
	w.shard.Begin(w.shard.Position()+1, due)
	for _, host := range slices.Sorted(maps.Keys(w.hosts)) {
		if err := w.push(host, due); err != nil {
			return err
		}
	}
	w.turn++
	return w.shard.Publish()
}

func (w *world) push(host string, at int64) error {
	b := batch.Batch{Producer: host, Kind: batch.Push, Interval: uint32(min(w.every, math.MaxUint32))}
	for _, s := range w.hosts[host] {
		if w.turn < len(s.values) && !s.values[w.turn].Omitted {
			b.Samples.Append(at, s.values[w.turn].Value, s.values[w.turn].Histogram)
			b.Samples.Add(s.labels, nil, nil)
		}
	}
	if len(b.Samples.Times) == 0 {
		return nil
	}
	v, _, err := w.shard.Admit(&b)
	if err == nil && (v.Outcome != batch.Saved || v.Refused > 0) {
		err = fmt.Errorf("a cluster would refuse some of the input: %s", v.Detail)
	}
	return err
}
