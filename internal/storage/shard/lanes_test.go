package shard_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// secondsOf returns the times of the samples of x, as queries see them or as one sender has sent them.
func (r *replica) secondsOf(t *testing.T, sender string) (seconds []int64) {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")}
	if sender != "" {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, "__sender__", sender))
	}
	q := must(r.At(r.Position(), batch.Forever).Querier(0, batch.Forever))
	defer q.Close()
	for set := q.Select(t.Context(), true, nil, matchers...); set.Next(); {
		for _, point := range engine.AppendSamples(promql.Series{}, set.At().Iterator(nil)).Floats {
			seconds = append(seconds, (point.T-start)/1000)
		}
	}
	return seconds
}

// A standby's samples have been acknowledged, so a restart must not lose them, nor change which are published.
func TestAFailoverIsTheSameAfterAnyCheckpoint(t *testing.T) {
	sent := map[string][]int64{"a": {0, 10, 20}, "b": {7, 17, 27, 37}}
	run := func(restarts bool) []byte {
		r := openReplica(t)
		for second := range int64(60) {
			r.OnEffect = func(e evidence.Effect) {
				if e.Kind == evidence.Published && e.Late && second > 10 {
					t.Errorf("at %d s, the failover has revised %+v", second, e.Span)
				}
			}
			r.Begin(r.WorkingRoster().Position()+1, start+1000*second)
			for _, name := range []string{"a", "b"} {
				if slices.Contains(sent[name], second) {
					r.sendAs(t, name, second)
				}
			}
			must(0, r.Publish())
			if restarts {
				r.restart(t)
			}
		}
		for sender, want := range map[string][]int64{"": {0, 10, 20, 27, 37}, "a": sent["a"], "b": sent["b"]} {
			if got := r.secondsOf(t, sender); !slices.Equal(got, want) {
				t.Errorf("sender %q has %v, want %v; restarts is %v", sender, got, want, restarts)
			}
		}
		return r.Checkpoint()
	}
	if !bytes.Equal(run(false), run(true)) {
		t.Error("a replica that restarts differs from one that does not")
	}
}

// The folders were saved by e4d012a and 58391f9b, after replica a had sent x at 0, 10 and 20 s, and b at 7, 17 and 27 s.
// Those versions had dropped b's first two, and held its last in the checkpoint alone. Their clean answers had covered its time, so it is not shown.
func TestASampleThatAnOlderVersionHeldIsStoredUnderItsSender(t *testing.T) {
	for _, folder := range []string{"held-in-format-4", "held-in-format-5"} {
		r := &replica{dir: t.TempDir()}
		must(0, os.CopyFS(r.dir, os.DirFS("testdata/"+folder)))
		r.open(t)
		for second := int64(28); second < 60; second++ {
			r.restart(t)
			r.Begin(r.Position()+1, start+1000*second)
			if second%10 == 7 {
				r.sendAs(t, "b", second)
			}
			must(0, r.Publish())
		}
		if got, want := r.secondsOf(t, ""), []int64{0, 10, 20, 37, 47, 57}; !slices.Equal(got, want) {
			t.Errorf("%s: published %v, want %v", folder, got, want)
		}
		namesHole := func(a *rosterview.Absence) bool { return a.From < start+30_000 && a.To >= start+36_999 }
		if !slices.ContainsFunc(r.Roster().Catalog("h").Absences(), namesHole) {
			t.Errorf("%s: the turn at 30 s is not named", folder)
		}
		if got, want := r.secondsOf(t, "b"), []int64{27, 37, 47, 57}; !slices.Equal(got, want) {
			t.Errorf("%s: b has %v, want %v", folder, got, want)
		}
		r.db.Close()
	}
}

func (r *replica) sendAs(t *testing.T, sender string, second int64) {
	t.Helper()
	b := batch.Batch{Producer: "h", HAReplica: batch.HAReplicaOf([]byte(sender)), Sender: sender}
	b.Samples.Add(labels.FromStrings("__name__", "x", label, "h"), []promql.FPoint{{T: start + 1000*second}}, nil)
	r.admitOrFail(t, &b)
}

func (r *replica) admitOrFail(t *testing.T, b *batch.Batch) {
	t.Helper()
	if v, _, err := r.Admit(b); err != nil || v.Outcome != batch.Saved || v.Refused > 0 {
		t.Fatal(v, err)
	}
}

func TestAScrapeInPiecesIsReviewedOnceAndSealedByItsLastPiece(t *testing.T) {
	const interval = 10_000
	r, pieces := openReplica(t), piecesOf("h", 0, 225, 50)
	for scrape := range int64(8) {
		at, reviews := start+scrape*interval, 0
		for i := range pieces {
			b, now := &pieces[i], at+int64(i)*interval/int64(len(pieces))
			for n := range b.Samples.Times {
				b.Samples.Times[n] = at
			}
			r.Begin(r.WorkingRoster().Position()+1, now)
			r.admitOrFail(t, b)
			b.Samples.SeriesList = nil // The shard must remember the lists of all the pieces.
			r.WorkingRoster().EndRecord()
			p := r.WorkingRoster().Producers()[0]
			if p.Lanes[0].Progress().Reviewed == now {
				reviews++
			}
			if sealed := p.Awaited() >= at; scrape > 3 && sealed != (i == len(pieces)-1) {
				t.Fatalf("after piece %d of scrape %d, the seal is %d ms past the scrape", i, scrape, p.Awaited()-at)
			}
		}
		if scrape > 3 && reviews != 1 {
			t.Errorf("scrape %d took %d passes over the producer's series", scrape, reviews)
		}
	}
}

// Both of a pair are cut off after their fifth scrape. Their backlogs come in pieces, and both lack one piece of the eighth.
func TestABacklogInPiecesIsAddedUpSeldomAndItsLossIsNeverClean(t *testing.T) {
	const interval, lost, scrapes = 10_000, start + 70_000, 16
	run := func(restarts bool) []byte {
		r, now, verdicts := openReplica(t), int64(start), 0
		pieces := slices.Concat(piecesOf("h", 1, 100, 25), piecesOf("h", 2, 100, 25))
		for at := int64(start); at < start+scrapes*interval; at += interval {
			for now < at || at > start+40_000 && now < start+120_000 {
				now += 1000
				r.Begin(r.WorkingRoster().Position()+1, now)
			}
			for i := range pieces {
				for n := range pieces[i].Samples.Times {
					pieces[i].Samples.Times[n] = at
				}
				r.OnEffect = func(e evidence.Effect) {
					if e.Kind == evidence.Named && at > start+40_000 {
						verdicts++
					}
				}
				now += 10
				r.Begin(r.WorkingRoster().Position()+1, now)
				if at != lost || i%25 != 3 {
					r.admitOrFail(t, &pieces[i])
				}
				must(0, r.Publish())
				named := slices.ContainsFunc(r.Roster().Catalog("h").Absences(), func(a *rosterview.Absence) bool { return a.From < lost && lost <= a.To })
				if seal := r.WorkingRoster().Producers()[0].Awaited(); seal >= lost && seal != batch.Forever && !named {
					t.Fatalf("%d ms after the start, the loss is under the seal and clean", now-start)
				}
				if restarts && i == 30 {
					r.restart(t)
				}
			}
		}
		if r.WorkingRoster().Producers()[0].State() != rosterview.Live || verdicts > 4*scrapes {
			t.Errorf("the producer is %v after %d verdicts", r.WorkingRoster().Producers()[0].State(), verdicts)
		}
		return r.Checkpoint()
	}
	if !bytes.Equal(run(false), run(true)) {
		t.Error("a replica that restarts differs from one that does not")
	}
}

// The folder was saved by 58391f9b, after replica a had sent x, and an anonymous sender y, at 0, 10 and 20 s.
func TestAHostWithTwoSendersIsConverted(t *testing.T) {
	r := &replica{dir: t.TempDir()}
	must(0, os.CopyFS(r.dir, os.DirFS("testdata/two-senders-in-format-5")))
	db, state, err := rawstore.Open(rawstore.Config{Dir: r.dir, ProducerLabel: label})
	must(0, err)
	_, err = shard.Narrow(label, db, state, func(string) bool { return true }, "")
	must(0, errors.Join(err, db.Close()))
	r.open(t)
	defer r.db.Close()
	for second := int64(21); second <= 40; second++ {
		r.Begin(r.Position()+1, start+1000*second)
		if second%10 == 0 {
			r.sendAs(t, "a", second)
		}
		must(0, r.Publish())
	}
	for _, sender := range []string{"", "a"} {
		if got, want := r.secondsOf(t, sender), []int64{0, 10, 20, 30, 40}; !slices.Equal(got, want) {
			t.Errorf("sender %q has %v, want %v", sender, got, want)
		}
	}
}
