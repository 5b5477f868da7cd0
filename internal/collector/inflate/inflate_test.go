package inflate

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/golang/snappy"
	"github.com/klauspost/compress/s2"
)

const limit = 1 << 20

// text has literals, copies and runs of every length.
func text(random *rand.Rand, size int) []byte {
	var all []byte
	for len(all) < size {
		length := 1 + random.IntN(1<<random.IntN(10))
		if len(all) == 0 || random.IntN(5) == 0 {
			for range length {
				all = append(all, byte(random.Uint32()))
			}
			continue
		}
		offset := 1 + random.IntN(min(len(all), 1<<random.IntN(18)))
		for range length {
			all = append(all, all[len(all)-offset])
		}
	}
	return all
}

func checkAgainstLibrary(t *testing.T, block []byte) {
	t.Helper()
	got, err := Snappy(bytes.Repeat([]byte("stale"), 1000), block, limit)
	if size, _ := s2.DecodedLen(block); size > limit {
		if !errors.Is(err, ErrTooLarge) {
			t.Fatalf("%d bytes: %v", size, err)
		}
		return
	}
	want, wantErr := s2.Decode(nil, block)
	if !errors.Is(err, wantErr) || err == nil && !bytes.Equal(got, want) {
		t.Fatalf("%x gives %x and %v, and from the library %x and %v", block, got, err, want, wantErr)
	}
}

func TestSnappyAgreesWithTheLibraryOnSoundAndDamagedBlocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		content := text(random, 1<<random.IntN(18))
		for _, encode := range []func(dst, src []byte) []byte{snappy.Encode, s2.EncodeSnappy, s2.Encode} {
			block := encode(nil, content)
			checkAgainstLibrary(t, block)
			checkAgainstLibrary(t, block[:random.IntN(len(block))])
			checkAgainstLibrary(t, block[:len(block)-1])
			checkAgainstLibrary(t, append(slices.Clone(block), byte(random.Uint32())))
			block[random.IntN(len(block))] ^= 1 << random.IntN(8)
			checkAgainstLibrary(t, block)
		}
	}
}

func TestSnappyRefusesALargeClaimBeforeItTakesMemory(t *testing.T) {
	claim, room := binary.AppendUvarint(nil, limit+1), make([]byte, 0, 100)
	sound := snappy.Encode(nil, []byte("sound"))
	allocations := testing.AllocsPerRun(10, func() {
		if _, err := Snappy(room, claim, limit); !errors.Is(err, ErrTooLarge) {
			t.Errorf("a claim past the limit gives %v", err)
		}
		if got, err := Snappy(room, sound, limit); err != nil || string(got) != "sound" {
			t.Errorf("a sound block gives %q, %v", got, err)
		}
	})
	if allocations > 0 {
		t.Errorf("it made %v allocations, though there was room", allocations)
	}
}

func FuzzSnappyAgreesWithTheLibrary(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(snappy.Encode(nil, text(rand.New(rand.NewPCG(seed, 0)), 1000)))
	}
	f.Fuzz(checkAgainstLibrary)
}

func TestGzipKeepsNothingOfTheLastBody(t *testing.T) {
	zipped := func(content string) []byte {
		var b bytes.Buffer
		w := gzip.NewWriter(&b)
		fmt.Fprint(w, content)
		w.Close()
		return b.Bytes()
	}
	for _, bad := range [][]byte{nil, zipped("this is cut short")[:20], zipped("this is over the limit")} {
		if got, err := Gzip(nil, bad, 20); err == nil {
			t.Errorf("%x gives %q", bad, got)
		}
		if got, err := Gzip(nil, zipped("sound"), 20); err != nil || string(got) != "sound" {
			t.Errorf("after %x: %q, %v", bad, got, err)
		}
	}
}
