package ruler

import (
	"slices"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// archivedAfterImport deletes the north's 5 parcels, keeps the south's 3, and then imports 42 for a depot. The archive must have that, or name a gap.
func archivedAfterImport(t *testing.T, expr, depot string) []float64 {
	d := newArchiveDesk(t)
	d.load("inputs", `groups: [{name: g, interval: 1m, rules: [{record: each, expr: 'topk by (depot) (1, parcels)'}, {record: best, expr: 'topk(1, parcels % 38)'}]}]`)
	d.loadRetained("rules", "r", expr, "400d")
	d.Push(querytest.Series(t, epoch, time.Minute, "parcels{instance='n',depot='north'} 5x10 stale\nparcels{instance='s',depot='south'} 3x10 stale")...)
	d.archiveAll()
	d.Rig.Delete(`parcels{instance="n"}`, batch.Span{From: 0, To: epoch + 60*archiveMinute})
	d.redoAll()
	d.importAndRedo(`parcels{instance="w",depot="` + depot + `"}`)
	got := values(must(d.Ask(`r`, querytest.At(epoch+8*archiveMinute))))
	slices.Sort(got)
	d.wantMissedHistory(8, !slices.Contains(got, 42))
	return got
}

func TestADeletionKeepsALaterImportOnlyOutOfItsOwnRanking(t *testing.T) {
	for expr, want := range map[string][]float64{
		`topk by (depot) (1, parcels)`:         {3, 5, 42},
		`topk without (instance) (1, parcels)`: {3, 5},
		`each * 1`:                             {3, 5, 42},
		`sum by (depot) (parcels * on (instance) group_left topk by (instance) (1, group by (instance) (parcels)))`: {3, 5},

		`topk by (job) (1, parcels % 38)`:                          {5},
		`topk by (depot) (1, topk(1, parcels % 38))`:               {5},
		`topk by (depot) (1, best)`:                                {5},
		`parcels and on (instance) topk(1, parcels % 38)`:          {5},
		`parcels * on (instance) group_left topk(1, parcels % 38)`: {25},
	} {
		t.Run(expr, func(t *testing.T) {
			t.Parallel()
			if got := archivedAfterImport(t, expr, "west"); !slices.Equal(got, want) {
				t.Errorf("the archive has %v, want %v", got, want)
			}
		})
	}
}

func TestADeletionWithholdsNoLaterImportFromAnotherArchivedRanking(t *testing.T) {
	if got := archivedAfterImport(t, `topk by (depot) (2, parcels)`, "south"); !slices.Equal(got, []float64{3, 5, 42}) {
		t.Errorf("the archive has %v", got)
	}
}
