//go:build !race

package rawstore

import "testing"

// One producer with long labels can make a roster this large, on every copy at once. The race
// detector would need ten times the memory.
func TestACheckpointOfAnySizeOpens(t *testing.T) {
	const size = 1 << 30
	f := start(t)
	mark, err := f.db.Mark()
	f.must(err)
	f.must(mark.Save(State{Position: 1, Data: make([]byte, size)}))
	f.close()
	db, state, err := Open(configFor(f.dir))
	f.must(err)
	f.db = db
	if len(state.Data) != size {
		t.Errorf("%d bytes of state came back", len(state.Data))
	}
}
