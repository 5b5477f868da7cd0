package tables

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/codec"
)

// Save writes all the extents that hold at the published position. They are of use to a replica that starts
// from a checkpoint at that position or before, in the same history of the log.
func (t *Tables) Save(to io.Writer, history string) error {
	now := t.now.Load()
	s := validator{Tables: t, position: now.position, asked: map[question][]change{}}
	t.mu.Lock()
	tables := t.inOrder()
	t.mu.Unlock()
	var e encoding.Encbuf
	var joiner block.Joiner
	out := bufio.NewWriterSize(to, 256<<10)
	e.PutUvarintStr(dialect)
	e.PutUvarintStr(history)
	for _, tb := range tables {
		t.mu.RLock()
		extents, oldest := tb.extents, tb.oldest(now.clock)
		t.mu.RUnlock()
		if sound, _, err := s.sort(tb, extents, oldest, now.clock, nil, nil); err == nil && len(sound) > 0 {
			putRecord(&e, tb.view.ID, kept, sound, &joiner)
		}
		out.Write(e.Get()) // An error stays until Flush.
		e.Reset()
	}
	out.Write(e.Get())
	return out.Flush()
}

// Load takes what Save wrote, for the views that the first plan turns out to have. After an error it has
// taken what came before the damage, which is as good as ever.
func (t *Tables) Load(saved []byte, history string) error {
	d := codec.NewDecoder(saved)
	if d.Text() != dialect {
		return errDialect
	} else if d.Text() != history {
		return errors.New("the summaries are from another history of the log")
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return eachRecord(d.Rest(), func(id plan.ID, _ tableState, extents []extent) {
		if t.loaded != nil {
			t.loaded[id] = extents
		}
		for _, r := range extents {
			t.counts.loaded.Add(uint64(r.Grid.Len()))
		}
	})
}

// UnloadAfter drops what Load has found of later positions than one, from which on the log will be applied by other rules.
func (t *Tables) UnloadAfter(position uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, extents := range t.loaded {
		t.loaded[id] = slices.DeleteFunc(extents, func(r extent) bool { return r.position > position })
	}
}
