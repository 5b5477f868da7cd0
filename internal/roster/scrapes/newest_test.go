package scrapes

import (
	"testing"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

func TestTheNewestBreakOutlastsARestart(t *testing.T) {
	var l, restarted Lane
	l.Stop(0, Break{Follows: 1000, At: 2000, Next: batch.Forever})
	l.Renumber([]int32{-1})
	var e encoding.Encbuf
	l.Encode(&e)
	d := codec.NewDecoder(e.Get())
	restarted.Decode(&d, 0)
	if d.End() != nil || restarted.newest != l.newest {
		t.Errorf("turns are routine after %d, and after a restart after %d: %v", l.newest, restarted.newest, d.Err())
	}
}
