package segment

import (
	"bytes"
	"errors"
	"hash/crc32"
	"math"
	"reflect"
	"testing"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/head"
)

// example has a part that is read whole, and one that is read piece by piece.
func example(t testing.TB, samples int) (*head.Head, []byte) {
	h := head.New()
	h.Add([]bundle.Sample{{Ref: bundle.ID(1).Ref(63), T: 5, F: 1}})
	for i := range samples {
		h.Add([]bundle.Sample{{Ref: bundle.ID(2).Ref(i % 4), T: int64(i), F: math.Sin(float64(i))}})
	}
	var file bytes.Buffer
	if _, err := Write(&file, 0, h); err != nil {
		t.Fatal(err)
	}
	return h, file.Bytes()
}

func read(from Source, wanted bundle.Slots) (all [][bundle.Size]bundle.Points, _ error) {
	for id := range bundle.ID(4) {
		r := bundle.ReadBuffer{ID: id}
		for slot := range wanted.All() {
			r.Want(slot, bundle.Always)
		}
		if err := from.Read(&r); err != nil {
			return nil, err
		} else if len(r.LostSpans) > 0 {
			return nil, ErrDamaged
		}
		all = append(all, r.Points)
	}
	return all, nil
}

func readFile(file []byte, wanted bundle.Slots) ([][bundle.Size]bundle.Points, error) {
	s, err := Open(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return nil, err
	}
	return read(s, wanted)
}

func TestAnySeriesCanBeReadWithoutTheOthers(t *testing.T) {
	h, file := example(t, 4000)
	for wanted := range bundle.Slots(32) {
		want, _ := read(h, wanted|1<<63)
		if got, err := readFile(file, wanted|1<<63); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("slots %b are not what was written: %v", wanted, err)
		}
	}
}

const indexBytes = 2*48 + 32

func TestEveryByteIsChecked(t *testing.T) {
	_, file := example(t, 40)
	for i := range file {
		file[i] ^= 1 << (i % 8)
		_, err := readFile(file, math.MaxUint64)
		_, spare := readFile(file[:len(file)-indexBytes-crc32.Size], math.MaxUint64)
		if !errors.Is(errors.Join(err, spare), ErrDamaged) {
			t.Errorf("with byte %d of %d flipped, got %v and %v", i, len(file), err, spare)
		}
		file[i] ^= 1 << (i % 8)
	}
}

// The index gets a right checksum, or the fuzzer would never get past it.
func FuzzReadNeverPanics(f *testing.F) {
	_, file := example(f, 8)
	end := len(file) - crc32.Size
	f.Add(file[:end-indexBytes], file[end-indexBytes:end])
	f.Fuzz(func(t *testing.T, parts, index []byte) {
		file := order.AppendUint32(append(bytes.Clone(parts), index...), crc32.Checksum(index, castagnoli))
		if _, err := readFile(file, math.MaxUint64); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}
