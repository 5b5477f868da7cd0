package promapi

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/query/querytest"
)

func TestRemoteReadHasJustTheMarkersThatWereSentAroundARestore(t *testing.T) {
	r := querytest.New(t, 2, querytest.Epoch)
	run := func(turns int, text string) {
		for range turns {
			r.Advance(15 * time.Second)
			r.Push(querytest.Series(t, r.Now(), 0, text)...)
		}
	}
	wantMarked := func(want string) {
		t.Helper()
		q := &prompb.Query{EndTimestampMs: r.Now(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "x"}}}
		reply, _, err := readFrom(t, r, "min_coverage=0", q)
		if err != nil {
			t.Fatal(err)
		}
		result := reply.Results[0]
		var got []byte
		for _, s := range result.Timeseries {
			if value.IsStaleNaN(s.Samples[len(s.Samples)-1].Value) {
				got = append(got, s.ToLabels(new(labels.ScratchBuilder), nil).Get("k")...)
			}
		}
		if string(got) != want || len(result.Timeseries) != 4 {
			t.Errorf("of %d series, %q end in markers, want %q", len(result.Timeseries), got, want)
		}
	}
	const kept = "x{instance='a',k='0'} 1"
	run(10, kept+"\nx{instance='a',k='1'} 1\nx{instance='a',k='2'} 1\nx{instance='a',k='3'} 1")
	restored := r.Now() + 30_000
	r.ShardOf("a").Restored(restored)
	r.Jump(restored)
	r.Push(querytest.Series(t, restored, 0, kept+"\nx{instance='a',k='1'} stale")...)
	run(8, kept)
	wantMarked("1")
	r.Push(querytest.Series(t, restored, 0, "x{instance='a',k='2'} stale")...)
	wantMarked("12")
	run(1000, kept) // The roster forgets those that have ended.
	wantMarked("12")
}
