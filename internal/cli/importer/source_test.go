package importer

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
)

const minute, hour = 60_000, 3600_000

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A prometheus is a data folder that compacts only when it is told to.
type prometheus struct {
	*tsdb.DB
	t *testing.T
}

func newPrometheus(t *testing.T) prometheus {
	options := tsdb.DefaultOptions()
	options.OutOfOrderTimeWindow = hour
	db, err := tsdb.Open(t.TempDir(), nil, nil, options, nil)
	check(t, err)
	db.DisableCompactions()
	return prometheus{db, t}
}

// write adds a sample a minute, and returns their times.
func (p prometheus) write(from, to int64) (times []int64) {
	appender := p.Appender(p.t.Context())
	for at := from; at < to; at += minute {
		_, err := appender.Append(0, labels.FromStrings("__name__", "x", "instance", "h"), at, 1)
		check(p.t, err)
		times = append(times, at)
	}
	check(p.t, appender.Commit())
	return times
}

// expect stops it, and checks the times that an import reads.
func (p prometheus) expect(want []int64) {
	p.t.Helper()
	check(p.t, p.Close())
	p.expectClosed(want)
}

func (p prometheus) expectClosed(want []int64) {
	p.t.Helper()
	before, _ := os.ReadDir(p.Dir())
	source, err := Open(p.Dir())
	check(p.t, err)
	var got []int64
	check(p.t, newReader(source, Job{}, "instance").each(p.t.Context(), source.First, source.Last, func(s *slice) error {
		if h := s.producers["h"]; h != nil {
			got = append(got, h.samples.Times...)
		}
		return nil
	}))
	check(p.t, source.Close())
	slices.Sort(want)
	if !slices.Equal(got, want) {
		p.t.Errorf("%d samples were read, want %d", len(got), len(want))
	}
	if after, _ := os.ReadDir(p.Dir()); len(after) != len(before) {
		p.t.Errorf("the folder had %v, and now has %v", before, after)
	}
}

func TestTheHeadIsReadWhereABlockOfLateSamplesReachesOverIt(t *testing.T) {
	p := newPrometheus(t)
	want := slices.Concat(p.write(0, 3*hour+10*minute), p.write(3*hour+1, 3*hour+2))
	check(t, p.Compact(t.Context()))
	if len(p.Blocks()) < 2 {
		t.Fatal("there is no block of late samples")
	}
	p.expect(slices.Concat(want, p.write(3*hour+10*minute, 3*hour+30*minute)))
}

func TestLateSamplesThatAreInNoBlockAreRead(t *testing.T) {
	p := newPrometheus(t)
	p.expect(slices.Concat(p.write(0, hour), p.write(10*minute+1, 55*minute)))
}

func TestDeletedSamplesStayOutAndTheRestIsRead(t *testing.T) {
	p := newPrometheus(t)
	all := p.write(0, 3*hour+10*minute)
	check(t, p.Compact(t.Context()))
	check(t, p.Delete(t.Context(), 30*minute, 40*minute, everySeries))
	check(t, p.Delete(t.Context(), 150*minute, 160*minute, everySeries))
	p.expect(slices.DeleteFunc(all, func(at int64) bool { return at%(2*hour) >= 30*minute && at%(2*hour) <= 40*minute }))
}

func TestSamplesThatWereDeletedFromTheEndOfALongBlockStayOut(t *testing.T) {
	options := tsdb.DefaultOptions()
	options.MinBlockDuration, options.MaxBlockDuration = 3*hour, 3*hour
	db, err := tsdb.Open(t.TempDir(), nil, nil, options, nil)
	check(t, err)
	db.DisableCompactions()
	p := prometheus{db, t}
	want := slices.DeleteFunc(p.write(0, 5*hour), func(at int64) bool { return at >= 90*minute && at < 3*hour })
	check(t, p.Compact(t.Context()))
	check(t, p.Delete(t.Context(), 90*minute, 3*hour-1, everySeries))
	check(t, p.CleanTombstones())
	p.expect(want)
}

func TestABlockThatCannotBeReadFailsTheImport(t *testing.T) {
	p := newPrometheus(t)
	p.write(0, 3*hour+10*minute)
	check(t, p.Compact(t.Context()))
	block := p.Blocks()[0].Dir()
	check(t, p.Close())
	check(t, os.Truncate(filepath.Join(block, "meta.json"), 10))
	if _, err := Open(p.Dir()); err == nil || !strings.Contains(err.Error(), filepath.Base(block)) {
		t.Errorf("the error is %v", err)
	}
}

func TestABlockIsReadWholeWhateverTimesItClaims(t *testing.T) {
	for _, claimed := range [][2]int64{{hour, 2 * hour}, {0, hour}, {2 * hour, 0}, {-1 << 60, 2 * hour}, {0, 1 << 60}, {0, 2*hour + 10*minute}, {0, 3 * hour}} {
		p := newPrometheus(t)
		want := p.write(0, 5*hour+10*minute)
		check(t, p.Compact(t.Context()))
		blocks := p.Blocks()
		check(t, p.Close())
		for _, b := range blocks {
			meta := b.Meta()
			meta.MinTime, meta.MaxTime = meta.MinTime+claimed[0], meta.MinTime+claimed[1]
			writeMeta(t, b, meta)
		}
		source, err := Open(p.Dir())
		check(t, err)
		check(t, source.Close())
		if source.First != 0 || source.Last != want[len(want)-1] {
			t.Errorf("with the times %v, the import is from %d to %d", claimed, source.First, source.Last)
			continue
		}
		p.expectClosed(want)
	}
}

func writeMeta(t *testing.T, b *tsdb.Block, meta tsdb.BlockMeta) {
	text, _ := json.Marshal(meta)
	check(t, os.WriteFile(filepath.Join(b.Dir(), "meta.json"), text, 0o600))
}

// The block ends at two hours, and the head's log still has all of its samples.
func TestADamagedEndOfABlockBringsBackNoDeletedSample(t *testing.T) {
	for _, cleaned := range []bool{false, true} {
		for _, end := range []int64{0, 40 * minute, 100 * minute, 3 * hour, 1 << 60} {
			p := newPrometheus(t)
			want := p.write(0, 3*hour+10*minute)
			check(t, p.Compact(t.Context()))
			for _, from := range []int64{30 * minute, 90 * minute} {
				check(t, p.Delete(t.Context(), from, from+30*minute-1, everySeries))
			}
			want = slices.DeleteFunc(want, func(at int64) bool { return at < 2*hour && at%hour >= 30*minute })
			if cleaned {
				check(t, p.CleanTombstones())
			}
			b := p.Blocks()[0]
			check(t, p.Close())
			meta := b.Meta()
			meta.MaxTime = end
			writeMeta(t, b, meta)
			if cleaned {
				source, err := Open(p.Dir())
				if err == nil {
					source.Close()
				}
				if err == nil || !strings.Contains(err.Error(), filepath.Base(b.Dir())) {
					t.Errorf("with an end at %d that its parent lacks, the error is %v", end, err)
				}
				writeMeta(t, b, b.Meta())
			}
			p.expectClosed(want)
		}
	}
}

func TestBlocksOfDifferentServersAreNotMerged(t *testing.T) {
	p := newPrometheus(t)
	p.write(0, 5*hour+10*minute)
	check(t, p.Compact(t.Context()))
	blocks := p.Blocks()
	check(t, p.Close())
	for _, sites := range [][]string{{"north", "north"}, {"north", "south"}} {
		for i, site := range sites {
			meta, err := json.Marshal(struct {
				tsdb.BlockMeta
				Thanos any `json:"thanos"`
			}{blocks[i].Meta(), map[string]any{"labels": map[string]string{"site": site}}})
			check(t, err)
			check(t, os.WriteFile(filepath.Join(blocks[i].Dir(), "meta.json"), meta, 0o600))
		}
		s, err := Open(p.Dir())
		if err == nil {
			check(t, s.Close())
		}
		if (err == nil) != (sites[0] == sites[1]) {
			t.Errorf("%v: %v", sites, err)
		}
	}
}
