package batch

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"strings"
	"testing"
)

func TestACompressionBombIsRefusedUninflated(t *testing.T) {
	f := func(name string, claimed uint64, inflated int) {
		encoded := (&Batch{Partials: []Partials{{}}}).AppendTo(nil)
		const block, rest = 2, 9 // the bytes of its empty view list, and of what follows that
		encoded = binary.AppendUvarint(encoded[:len(encoded)-block-rest], claimed)
		partial := append(make([]byte, 16), 0, 0, 0)
		encoded = appendBytes(encoded, compressor.EncodeAll(bytes.Repeat(partial, inflated/len(partial)), nil))
		encoded = append(encoded, make([]byte, rest)...)

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := new(Batch).Decode(encoded)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > 2<<20 {
			t.Errorf("%s: %d bytes took %d KiB, and gave %v", name, len(encoded), took>>10, err)
		}
	}
	f("as large as a block may be", maxInflated/19*19, maxInflated)
	f("larger than it claims", 1<<10, 64<<20)
	f("claiming too much", 1<<40, 1<<10)
}

func TestWhatCompressesLikeABombStillArrives(t *testing.T) {
	sent, got := Batch{Metadata: []Metadata{{Metric: "m", Help: strings.Repeat("-", 1<<20)}}}, Batch{}
	if err := got.Decode(sent.AppendTo(nil)); err != nil || got.Metadata[0] != sent.Metadata[0] {
		t.Fatal(err)
	}
}
