package rawstore

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/shape"
	"vouch/internal/promql/window"
)

func TestWindowCachesKeepWithinTheirShare(t *testing.T) {
	const share = 64 << 10
	f := start(t)
	f.hours(0, 3)
	f.save()
	f.close()
	cfg := configFor(f.dir)
	cfg.WindowCacheBytes = share
	db, _, err := Open(cfg)
	f.must(err)
	defer db.Close()
	all := &Selection{Names: shape.Of(labels.FromStrings("__name__", "m", "n", "0")), Refs: make([]storage.SeriesRef, 1), Through: 3 * hour,
		Hidden: func(int32) ([]window.Pane, error) { return nil, nil }}
	for i := range int64(1000) {
		var c window.Call
		c.Start(window.Functions["max_over_time"], 3*hour, 3*hour, 60_000, 2*hour+i)
		c.Recur(0)
		f.must(db.Aggregate(all, []int32{0}, &c.Series, func(int32, bool) {}))
	}
	if bytes := db.WindowCacheBytes(); bytes == 0 || bytes > share {
		t.Errorf("they take %d bytes, and their share is %d", bytes, share)
	}
}
