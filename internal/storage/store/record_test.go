package store

import (
	"reflect"
	"testing"

	"vouch/internal/storage/roster"
)

func encodeRecord(r record) []byte {
	data := r.appendHeader(nil)
	for _, b := range r.batches {
		data = appendField(data, b)
	}
	return data
}

var sampleRecords = []record{
	{nonce: 1, writer: "barrier"},
	{flags: isTick | isRefusing | claimsLease, nonce: 1 << 63, writer: "a", limits: roster.DefaultLimits()},
	{flags: isTick, writer: "b", limits: roster.DefaultLimits(), batches: [][]byte{[]byte("one"), {}, make([]byte, 300)}},
}

func TestRecordRoundTrip(t *testing.T) {
	for _, want := range sampleRecords {
		got := record{limits: roster.DefaultLimits(), flags: isRefusing} // Left over from another record.
		if err := got.decode(encodeRecord(want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func FuzzRecordDecodesOrFails(f *testing.F) {
	for _, r := range sampleRecords {
		data := encodeRecord(r)
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second record
		if first.decode(data) != nil {
			return
		}
		if err := second.decode(encodeRecord(first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func TestARecordOfAnUnreleasedBuildIsNotTakenForDamage(t *testing.T) {
	var r record
	data := r.appendHeader(nil)
	for _, data[0] = range []byte{3, 4} {
		if err := r.decode(data); err != errUnreleased {
			t.Errorf("version %d gives %v", data[0], err)
		}
	}
}
