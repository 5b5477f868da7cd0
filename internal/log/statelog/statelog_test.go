package statelog

import (
	"context"
	"log/slog"
	"testing"

	"vouch/internal/log/shardlog"
)

// A recovered log begins at position 5, and a recovery has kept it up to position 7.
type recovered struct {
	Log
	entries [][]byte
}

func (recovered) First(context.Context, string) (uint64, error) { return 5, nil }
func (recovered) Breaks(string) []uint64                        { return []uint64{7} }

func (l recovered) Read(_ context.Context, _ string, from uint64) ([]shardlog.Entry, error) {
	if from >= 5+uint64(len(l.entries)) {
		return nil, context.DeadlineExceeded // The real one waits.
	}
	return []shardlog.Entry{{Position: from, Data: l.entries[from-5]}}, nil
}

func TestAStateStartsEmptyOnlyIfARecoveryHasBlankedItsSnapshot(t *testing.T) {
	type state struct {
		Position uint64
		Content  string
	}
	kept := state{4, "kept"}
	record, snapshot := Encode(struct{}{}), Encode(partRecord{&Part{Position: 4, Count: 1, Data: Encode(kept)}})
	for name, c := range map[string]struct {
		entries [][]byte
		want    state
	}{
		"the snapshot is blanked":              {[][]byte{nil, record, record, record}, state{Position: 4}},
		"only a record is":                     {[][]byte{nil, record, snapshot, record}, kept},
		"a restore has yet to write its state": {[][]byte{record, record, record, record, snapshot}, kept},
	} {
		var got state
		found, err := Stream{Log: recovered{entries: c.entries}}.findSnapshot(t.Context(), slog.New(slog.DiscardHandler))
		if err != nil || Decode(found, &got) != nil || got != c.want {
			t.Errorf("if %s, the state is %+v (%v), want %+v", name, got, err, c.want)
		}
	}
}
