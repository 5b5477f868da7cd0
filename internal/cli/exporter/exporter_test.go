package exporter

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"

	"vouch/internal/cli/client"
	"vouch/internal/promql/engine"
	"vouch/internal/query/cut"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

const hour, start = 3600_000, 1_800_000_000_000

// A pretence is a cluster in which twelve series have a sample every ten minutes for three hours. Each value is the number of the cut that it was read at.
type pretence struct {
	state   apiv1.Gaps // but for the cut
	history uint64
	cuts    int
	later   int64        // by how much the samples begin after the start
	harm    func() error // before each series, and before the end
}

func newPretence() *pretence {
	return &pretence{state: apiv1.Gaps{Earliest: start, Taken: start + 3*hour - 1, Watermark: start + 3*hour}, harm: func() error { return nil }}
}

func (p *pretence) Gaps(_ context.Context, _ string, from, to int64) (apiv1.Gaps, error) {
	now := p.state
	p.cuts++
	now.Cut = cut.Cut{History: p.history, Rules: uint64(p.cuts)}.String()
	now.Gaps = slices.DeleteFunc(slices.Clone(now.Gaps), func(g apiv1.Gap) bool { return g.To < from || g.From > to })
	return now, nil
}

func (p *pretence) Stream(_ context.Context, r client.Read, visit func(labels.Labels, []prompb.Chunk) error) error {
	at, _ := cut.ParseAny(r.Cut)
	for i := range 12 {
		s := promql.Series{Metric: labels.FromStrings("__name__", "x", "i", fmt.Sprintf("%02d", i))}
		for t := start + p.later; t < start+p.later+3*hour; t += hour / 6 {
			if r.From <= t && t <= r.To {
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: float64(at.Rules)})
			}
		}
		if s.Floats == nil || labels.Compare(s.Metric, r.After) <= 0 {
			continue
		} else if err := p.harm(); err != nil {
			return err
		}
		it := storage.NewSeriesToChunkEncoder(promql.NewStorageSeries(s)).Iterator(nil)
		it.Next()
		if err := visit(s.Metric, []prompb.Chunk{{MinTimeMs: it.At().MinTime, MaxTimeMs: it.At().MaxTime, Type: prompb.Chunk_XOR, Data: it.At().Chunk.Bytes()}}); err != nil {
			return err
		}
	}
	return p.harm()
}

func declined(status int, reason refusal.Reason) error {
	return client.Declined{Err: fmt.Errorf("HTTP %d", status), Status: status, Reason: reason}
}

func hourly() Job {
	return Job{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")}, BlockLength: time.Hour}
}

func run(ctx context.Context, p *pretence, dir string, job Job) (Result, error) {
	return Run(ctx, p, dir, job, &Progress{Say: func(string, ...any) {}})
}

// checkBlocks holds each to its record, and returns how many samples they have, and how many cuts.
func checkBlocks(t *testing.T, dir string) (samples, cuts int) {
	t.Helper()
	metas, _ := filepath.Glob(filepath.Join(dir, "*", "meta.json"))
	for _, meta := range metas {
		record, unread := readJSON[Record](filepath.Join(filepath.Dir(meta), "vouch.json"))
		b, err := tsdb.OpenBlock(slog.New(slog.DiscardHandler), filepath.Dir(meta), nil, nil)
		if err != nil || unread != nil {
			t.Fatal(err, unread)
		}
		q, _ := tsdb.NewBlockQuerier(b, math.MinInt64, math.MaxInt64)
		series := 0
		for set := q.Select(t.Context(), true, nil, hourly().Matchers...); set.Next(); series++ {
			for _, p := range engine.AppendSamples(promql.Series{}, set.At().Iterator(nil)).Floats {
				isItsCut := func(token string) bool { c, _ := cut.ParseAny(token); return float64(c.Rules) == p.F }
				if p.T < record.From || p.T > record.To || !slices.ContainsFunc(record.Cuts, isItsCut) {
					t.Fatalf("%v is in the block of %+v", p, record)
				}
				samples++
			}
		}
		if series != 12 || int(b.Meta().Stats.NumSamples) != record.Samples {
			t.Fatalf("%d series are in the block of %+v", series, record)
		}
		cuts += len(record.Cuts)
		q.Close()
		b.Close()
	}
	return samples, cuts
}

func TestBlocksAreWholeWhateverFails(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			rng, p, dir := rand.New(rand.NewPCG(seed, 0)), newPretence(), t.TempDir()
			p.state.Gaps = []apiv1.Gap{{From: start + 1, To: start + 2, Producer: "h"}}
			for expired := 0; ; {
				ctx, interrupt := context.WithCancel(t.Context())
				p.harm = func() error {
					switch n := rng.IntN(40); {
					case n == 0:
						interrupt()
						return ctx.Err()
					case n <= int(seed%4):
						expired++
						return declined(422, refusal.CutExpired)
					case n > 35:
						return []error{io.ErrUnexpectedEOF, declined(429, refusal.Overloaded), declined(503, refusal.Unavailable)}[rng.IntN(3)]
					}
					return nil
				}
				result, err := run(ctx, p, dir, hourly())
				samples, cuts := checkBlocks(t, dir)
				if err != nil && ctx.Err() == nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				interrupt()
				if err != nil {
					continue
				}
				got := fmt.Sprint(samples, result.Samples, result.Blocks, result.GapCount)
				if got != "216 216 3 1" || (cuts > 3 && expired <= mostRestarts) {
					t.Fatalf("seed %d: got %s, at %d cuts", seed, got, cuts)
				}
				return
			}
		})
	}
}

func TestAnExportWaitsForABusyClusterAndGivesUpOnADeadOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for failure, want := range map[error]string{declined(429, ""): "<nil>", declined(503, ""): "nothing for 2m", io.ErrUnexpectedEOF: "nothing for 2m", declined(403, ""): "HTTP 403"} {
			p, began := newPretence(), time.Now()
			p.harm = func() error {
				if time.Since(began) < 5*timeout {
					return failure
				}
				return nil
			}
			if _, err := run(t.Context(), p, t.TempDir(), hourly()); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("after %v: %v", failure, err)
			}
		}
	})
}

func TestAFolderHasOneExport(t *testing.T) {
	dir := t.TempDir()
	f := func(want string, change func(*pretence, *Job)) {
		t.Helper()
		p, job := newPretence(), hourly()
		change(p, &job)
		_, err := run(t.Context(), p, dir, job)
		if samples, _ := checkBlocks(t, dir); !strings.Contains(fmt.Sprint(err), want) || samples != 216 {
			t.Errorf("%d samples, and %v; want %s", samples, err, want)
		}
	}
	f("<nil>", func(*pretence, *Job) {})
	f("<nil>", func(p *pretence, _ *Job) { p.state.Taken += hour; p.harm = func() error { return declined(400, "") } })
	f("other arguments", func(_ *pretence, j *Job) { j.Matchers[0] = labels.MustNewMatcher(labels.MatchRegexp, "__name__", "x") })
	f("other arguments", func(_ *pretence, j *Job) { j.From = new(int64(start)) })
	f("other arguments", func(_ *pretence, j *Job) { j.Until = new(int64(start)) })
	f("other arguments", func(_ *pretence, j *Job) { j.BlockLength *= 2 })
	f("another cluster", func(p *pretence, _ *Job) { p.history++ })
	f("credentials", func(p *pretence, _ *Job) { p.state.Within = `{team="a"}` })
	f("<nil>", func(*pretence, *Job) { // A block that has gone is written again.
		metas, _ := filepath.Glob(filepath.Join(dir, "*", "meta.json"))
		os.RemoveAll(filepath.Dir(metas[1]))
	})
	f("neither empty nor an export", func(*pretence, *Job) { os.RemoveAll(filepath.Join(dir, notesName)) })
}

func TestTimeThatTheClusterDoesNotHaveIsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := func(want string, change func(*pretence, *Job)) {
			t.Helper()
			p, job := newPretence(), hourly()
			change(p, &job)
			result, err := run(t.Context(), p, t.TempDir(), job)
			var got []string
			for _, g := range result.Gaps {
				got = append(got, fmt.Sprintf("%d to %d", (g.From-start)/60_000, (g.To+1-start)/60_000))
			}
			if err != nil || strings.Join(got, ", ") != want {
				t.Errorf("got %q, want %q: %v", got, want, err)
			}
		}
		f("", func(_ *pretence, j *Job) { j.From = new(int64(0)) })
		f("", func(p *pretence, _ *Job) { p.state.KeptFrom = start + hour/2 })
		f("-60 to 0, 0 to 30", func(p *pretence, j *Job) { p.state.KeptFrom, j.From = start+hour/2, new(int64(start-hour)) })
		f("60 to 90", func(p *pretence, _ *Job) { p.harm = func() error { p.state.KeptFrom = start + 3*hour/2; return nil } })
		f("150 to 180", func(p *pretence, _ *Job) { p.state.Watermark = start + 5*hour/2 - 1 })
		f("181 to 600", func(p *pretence, j *Job) { p.state.Watermark, j.Until = start+4*hour, new(int64(start+10*hour-1)) })
	})
}
