package shardlog

import (
	"bytes"
	"testing"
)

func FuzzAFetchedPageEncodesToWhatItCameFrom(f *testing.F) {
	whole := page{entries: []Entry{{Time: 5, Data: []byte("one")}, {Time: -1}}}.encode()
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Add(whole[:entryHeader+2])
	f.Fuzz(func(t *testing.T, reply []byte) {
		if p := decodePage(reply, 1); len(p.entries) > 0 && !bytes.Equal(p.encode()[1:], reply[1:]) {
			t.Fatalf("%x was read as %+v", reply, p)
		}
	})
}
