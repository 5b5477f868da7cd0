package catalog

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/rawstore/bundle"
)

func hosts(n int) *Catalog {
	c := New("instance")
	for host := range n {
		for i := range 10 {
			ref := c.Add(labels.FromStrings("__name__", "m"+strconv.Itoa(i/2), "n", strconv.Itoa(i), "instance", strconv.Itoa(host), "rack", strconv.Itoa(host/2)))
			c.Note([]bundle.Sample{{Ref: ref, T: int64(i)}})
		}
	}
	return c
}

func TestHostsShareShapesAndOldOnesGo(t *testing.T) {
	for since, want := range map[int64]int{0: 10, 6: 4} {
		s, whole := hosts(100).Snapshot(since, nil)
		if c := s.Catalog(); len(c.shapes)-1 != want || c.Len() != 100*want || whole != (since == 0) {
			t.Errorf("since %d: %d shapes for %d series, and whole is %v", since, len(c.shapes)-1, c.Len(), whole)
		}
	}
}

func FuzzDecodeNeverPanics(f *testing.F) {
	s, _ := hosts(2).Snapshot(6, nil)
	var data bytes.Buffer
	if err := s.Encode(&data); err != nil {
		f.Fatal(err)
	}
	f.Add(data.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := Decode("instance", data)
		if err != nil {
			return
		}
		found, _ := c.Select(t.Context(), bundle.Always, nil)
		for _, s := range found {
			c.Find(s.Labels)
		}
		c.Note([]bundle.Sample{{Ref: c.Add(labels.FromStrings("instance", "1", "new", "one"))}})
		c.Snapshot(0, nil)
	})
}

func TestSeriesThatEachLackAnotherLabelLeaveFewShapes(t *testing.T) {
	const series = 200
	b := labels.NewBuilder(labels.FromStrings("zone", "h"))
	for i := range series {
		b.Set("l"+strconv.Itoa(i), "v")
	}
	c, all := New("zone"), b.Labels()
	for i := range series {
		b.Reset(all)
		l := b.Del("l" + strconv.Itoa(i)).Labels()
		if ref := c.Add(l); c.Find(l) != ref {
			t.Fatalf("series %d is not found", i)
		}
	}
	if len(c.shapes) > 25*series {
		t.Errorf("%d series left %d shapes", series, len(c.shapes))
	}
}
