package ruler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/clock"
	"vouch/internal/query/querytest"
	"vouch/internal/query/recording"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/batch"
)

func (d *desk) loadRetained(file, name, expr, retention string) {
	d.load(file, fmt.Sprintf(`groups: [{name: g, interval: 1m, rules: [{record: %s, expr: '%s', labels: {vouch_retention: %s}}]}]`, name, expr, retention))
}

func TestADeletedRuleKeepsItsRetentionBesideANamesakeWithAShorterOne(t *testing.T) {
	d := newArchiveDesk(t)
	d.loadRetained("shop", "good", `sum by (depot) (load{depot="d2"})`, "400d")
	serial := d.pinningOf("good").rule.Term
	d.loadRetained("web", "good", `sum by (depot) (load{depot="d0"})`, "1d")
	d.archiveAll()
	want := d.ledger.Terms[serial].Retention
	d.loadRetained("shop", "good", `max by (depot) (load{depot="d2"})`, "400d")
	d.carryOn(time.Second)
	d.load("shop", `groups: []`)
	if got := d.ledger.Terms[serial].Retention; got != want {
		t.Errorf("its retention has gone from %d to %d", want, got)
	}
}

func TestADeletedRuleStillReadsOneThatWasDeletedBeforeIt(t *testing.T) {
	d := newArchiveDesk(t)
	d.loadRetained("now", "orders", `vector(7)`, "400d")
	d.loadRetained("mean", "mean", `avg_over_time(orders[20m])`, "400d")
	d.archiveAll()
	d.load("now", `groups: []`)
	d.carryOn(3 * time.Minute)
	want := outcome(d.Ask(`mean`, minutes(62, 62, 0)))
	d.load("mean", `groups: []`)
	if got := outcome(d.Ask(`mean`, minutes(62, 62, 0))); got != want {
		t.Errorf("a step was %s, and is %s", want, got)
	}
}

func TestALargeImportDoesNotMakeUpForADeletion(t *testing.T) {
	d := newArchiveDesk(t)
	d.load("rules", retainedRule("1m", "sum by (depot) (parcels)"))
	d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `parcels{instance="n",depot="north"} 5x5 stale`)...)
	d.archiveAll()
	d.Rig.Delete(`parcels`, batch.Span{From: 0, To: batch.Forever})
	d.importAndRedo(`parcels{instance="w",depot="west"}`)
	d.wantValues(`sum(r)`, epoch+8*archiveMinute, "archive", 47)
}

func TestAnImportDoesNotRewriteASumOfDeletedSamples(t *testing.T) {
	for name, between := range map[string]func(*desk){"at once": func(*desk) {}, "later": (*desk).redoAll} {
		for _, imports := range []int{1, 2} {
			t.Run(fmt.Sprint(name, imports), func(t *testing.T) {
				t.Parallel()
				d := newArchiveDesk(t)
				d.load("rules", retainedRule("1m", "sum(parcels)"))
				d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `parcels{instance="n"} 1000x5 stale`)...)
				d.archiveAll()
				d.Rig.Delete(`parcels`, batch.Span{From: 0, To: batch.Forever})
				between(d)
				for i := range imports {
					d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, fmt.Sprintf(`parcels{instance="w%d"} 1x5 stale`, i))...)
				}
				d.redoAll()
				d.importAndRedo(`parcels{instance="last"}`)
				d.wantValues(`r`, epoch+8*archiveMinute, "archive", 1000)
			})
		}
	}
}

func TestAnImportTakesPointsFromAnArchiveThatHasLostNoSample(t *testing.T) {
	for expr, want := range map[string]float64{
		`topk(1, parcels)`:                                  42,
		`parcels{instance="w"} or on () vector(0)`:          42,
		`sum by (depot) (parcels) < 18 or on () vector(-1)`: -1,
	} {
		t.Run(expr, func(t *testing.T) {
			t.Parallel()
			d := newArchiveDesk(t)
			d.loadRetained("rules", "r", expr, "400d")
			d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `parcels{instance="n",depot="d"} 5x5 stale`)...)
			d.archiveAll()
			d.Rig.Delete(`{instance="h0"}`, batch.Span{From: 0, To: batch.Forever})
			d.redoAll()
			d.importAndRedo(`parcels{instance="w",depot="d"}`)
			d.wantValues(`r`, epoch+8*archiveMinute, "archive", want)
		})
	}
}

func TestADeletionAddsNoPointToAnArchive(t *testing.T) {
	d := newArchiveDesk(t)
	d.loadRetained("rules", "r", `parcels or on () vector(0)`, "400d")
	d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, `parcels{instance="n"} 5x5 stale`)...)
	d.archiveAll()
	d.Rig.Delete(`parcels`, batch.Span{From: 0, To: batch.Forever})
	d.redoAll()
	d.wantValues(`r`, epoch+8*archiveMinute, "archive", 5)
}

func TestAnImportAfterADeletionChangesOnlyThePointsThatTheSamplesStillGive(t *testing.T) {
	for _, c := range []struct {
		expr, imported string
		deletedUntil   int64
		want           float64
		named          bool
	}{
		{`sum by (depot) (parcels{instance="n"}) or on () vector(100)`, `unread{instance="n"}`, 60, 5, false},
		{`absent(parcels{instance="n"}) or parcels`, `unread{instance="n"}`, 60, 8, false},
		{`topk(1, parcels)`, `unread{instance="n"}`, 60, 5, false},
		{`sum by (depot) (parcels)`, `parcels{instance="w",depot="west"}`, 60, 50, false},
		{`avg(parcels < bool 9)`, `parcels{instance="w"}`, 60, 1, true},
		{`sum(parcels)`, `parcels{instance="w"}`, 1, 50, false},
		{`sum by (depot) (parcels)`, `parcels{instance="w",depot="south"}`, 60, 50, false},
		{`sum(parcels)`, `parcels{instance="w"}`, 7, 8, true},
	} {
		t.Run(c.expr, func(t *testing.T) {
			t.Parallel()
			d := newArchiveDesk(t)
			d.loadRetained("rules", "r", c.expr, "400d")
			d.Push(querytest.Series(t, epoch, time.Minute, "parcels{instance='n',depot='north'} 5x10 stale\nparcels{instance='s',depot='south'} 3x10 stale")...)
			d.archiveAll()
			d.Rig.Delete(`parcels{instance="n"}`, batch.Span{From: 0, To: epoch + c.deletedUntil*archiveMinute})
			d.redoAll()
			d.importAndRedo(c.imported)
			d.wantValues(`sum(r)`, epoch+8*archiveMinute, "archive", c.want)
			d.wantMissedHistory(8, c.named)
		})
	}
}

func TestARuleThatReadsItselfKeepsItsValueThoughLateSamplesMayComeForTheWholeRetention(t *testing.T) {
	t.Parallel()
	d := newDesk(t, epoch)
	d.cfg.Late, d.cfg.Retention, d.cfg.Horizon = time.Hour, keeping(time.Hour), func() int64 { return 0 }
	d.load("peak", `groups: [{name: g, interval: 1m, rules: [{record: peak, expr: max(load or peak)}]}]`)
	d.Push(querytest.Series(t, d.Now(), 0, `load{instance="h"} 99`)...)
	for range 240 {
		d.Advance(time.Minute)
		d.Push(querytest.Series(t, d.Now(), 0, `load{instance="h"} 1`)...)
		d.archiveAll()
	}
	d.Retain(time.Hour)
	if got := vectorOf(must(d.Ask("peak", querytest.At(d.Now()))))[0].F; got != 99 {
		t.Errorf("the peak is %v", got)
	}
}

func TestTimeOffLeavesNoStepOutOfAnArchive(t *testing.T) {
	t.Parallel()
	d := newArchiveDesk(t)
	d.archiveAll()
	const off = 5 * time.Hour
	d.Jump(d.Now() + off.Milliseconds())
	d.cfg.Clock = clock.NewServer("restored", clock.Machine())
	d.cfg.Clock.Restored(time.Now().Add(-off))
	d.cfg.Clock.Steer(1)
	p := d.pinningOf("r")
	if skipped := must(p.due()).Start - p.term().Through() - archiveMinute; skipped != 0 {
		t.Errorf("%s of steps are skipped", millis(skipped))
	}
}

func TestABackupCountsTheFilesThatItLacks(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	for want, file := range d.ledger.Terms.Files() {
		var piece bytes.Buffer
		must(0, d.Export(t.Context(), d.ledger, &piece))
		if got := len(must(LostFiles(&piece))); got != want {
			t.Errorf("%d files are lost, and it counts %d", want, got)
		}
		must(0, os.Remove(filepath.Join(d.cfg.ArchiveFiles.Dir, file)))
	}
}

func TestTheLedgerHasADeletionBeforeThatIsAcknowledged(t *testing.T) {
	d := newArchiveDesk(t)
	d.archiveAll()
	p := d.pinningOf("r")
	savingNoFile := func(ctx context.Context, r alert.Record) error {
		if r.Pin != nil {
			return errors.New("no room")
		}
		return p.submit(ctx, r)
	}
	for _, selector := range []string{"latency", "load"} {
		d.deleteWith(savingNoFile, selector, batch.Span{From: 0, To: batch.Forever})
		if term := p.term(); term.Erased.Touch(term.Blocks[0]) != (selector == "load") {
			t.Errorf("after a deletion of %s, the steps to check are %+v", selector, term.Erased)
		}
	}
}

func TestAnImportStraightBeforeOrAfterADeletionIsArchivedAsIfThereWereTimeBetween(t *testing.T) {
	for _, expr := range []string{
		`sum by (depot) (parcels{depot="north"}) or on () vector(100)`, `absent(parcels{instance="n"}) or parcels`, `sum by (depot) (parcels)`, `sum(parcels)`, `avg(parcels)`,
	} {
		for _, order := range []string{"import delete", "delete import"} {
			t.Run(expr+" "+order, func(t *testing.T) {
				t.Parallel()
				archived := func(slowly bool) string {
					d := newArchiveDesk(t)
					d.loadRetained("rules", "r", expr, "400d")
					d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, "parcels{instance='n',depot='north'} 5x25 stale")...)
					d.archiveAll()
					other := d.pinningOf("r") // It stands for a server that looks only after both.
					must(0, other.reportRevisions(t.Context()))
					for step := range strings.FieldsSeq(order) {
						if step == "import" {
							d.Push(querytest.Series(t, epoch+5*archiveMinute, time.Minute, "parcels{instance='w',depot='west'} 42x25 stale")...)
						} else {
							d.deleteWith(other.submit, `parcels{instance="n"}`, batch.Span{To: epoch + 9*archiveMinute})
						}
						if slowly {
							must(0, other.reportRevisions(t.Context()))
							d.redoAll()
						}
					}
					must(0, other.reportRevisions(t.Context()))
					d.redoAll()
					return outcome(d.Ask(`r`, minutes(5, 30, time.Minute)))
				}
				if got, want := archived(false), archived(true); got != want {
					t.Errorf("got %s\nwant %s", got, want)
				}
			})
		}
	}
}

func TestAnImportDuringADeletionInventsNoArchivedPoint(t *testing.T) {
	const unread, west = `unread{instance="n"}`, `parcels{instance="w",depot="west"}`
	for _, c := range []struct {
		expr, imported string
		later          bool
		want           []float64
	}{
		{`sum by (depot) (parcels{depot!="south"}) or on () vector(100)`, unread, false, []float64{5}},
		{`sum by (depot) (parcels{depot!="south"}) or on () vector(100)`, west, false, []float64{5}},
		{`absent(parcels{instance="n"}) or parcels`, west, false, []float64{3, 5}},
		{`sum by (depot) (parcels)`, west, false, []float64{3, 5, 42}},
		{`parcels{depot="north"} or sum by (job) (label_replace(parcels, "job", "j", "", "")) < 4`, unread, false, []float64{5}},
		{`parcels{depot="north"} or on () parcels`, unread, false, []float64{5}},
		{`topk(1, parcels)`, unread, false, []float64{5}},
		{`topk(1, parcels % 38)`, west, true, []float64{5}},
		{`parcels > 0`, west, false, []float64{3, 5, 42}},
		{`sum by (depot) (parcels) > 0`, west, true, []float64{3, 5, 42}},
	} {
		t.Run(c.expr, func(t *testing.T) {
			t.Parallel()
			d := newDeskWithNorthDeleted(t, c.expr)
			if c.later {
				d.redoAll()
			}
			d.importAndRedo(c.imported)
			got := values(must(d.Ask(`r`, querytest.At(epoch+8*archiveMinute))))
			slices.Sort(got)
			if !slices.Equal(got, c.want) {
				t.Errorf("the archive has %v, want %v", got, c.want)
			}
			if c.imported == west {
				d.wantMissedHistory(8, !slices.Contains(got, 42))
			}
			all := values(must(d.Ask(`r`, querytest.At(epoch+8*archiveMinute), querytest.MinCoverage(0))))
			if slices.Contains(all, 100) || slices.Contains(all, 1) {
				t.Errorf("a point that needs no samples is only withheld: %v", all)
			}
		})
	}
}

func TestAnImportAfterADeletionAddsNoPointThatTheDeletedSamplesKeptOut(t *testing.T) {
	d := newDeskWithNorthDeleted(t, `parcels{depot="north"} or sum(parcels{depot!="south"} % 39) < 4`)
	d.redoAll()
	d.importAndRedo(`parcels{instance="w",depot="west"}`)
	d.wantValues(`sum(r)`, epoch+8*archiveMinute, recording.MissedHistory, 5)
}

// newDeskWithNorthDeleted has archived a rule over 5 parcels in the north and 3 in the south. The archive has not yet followed the deletion.
func newDeskWithNorthDeleted(t *testing.T, expr string) *desk {
	d := newArchiveDesk(t)
	d.loadRetained("rules", "r", expr, "400d")
	d.Push(querytest.Series(t, epoch, time.Minute, "parcels{instance='n',depot='north'} 5x10 stale\nparcels{instance='s',depot='south'} 3x10 stale")...)
	d.archiveAll()
	d.Rig.Delete(`parcels{instance="n"}`, batch.Span{From: 0, To: epoch + 60*archiveMinute})
	return d
}
