package logrecord

import (
	"errors"
	"reflect"
	"testing"

	"vouch/internal/roster"
	"vouch/internal/wire/format"
)

var sampleRecords = []Record{
	{Nonce: 1, Writer: "barrier"},
	{Flags: BeginsHalt | FromMirror, Halt: "1 /backup"},
	{OlderFormat: 4, Flags: FromMirror, Writer: "four"},
	{OlderFormat: 5, Flags: FromMirror, Writer: "five"},
	{OlderFormat: 6, Flags: IsExpiry, Writer: "six", Floor: 7, WholeFrom: 8},
	{OlderFormat: 7, Flags: EndsGathering, Writer: "seven"},
	{Flags: IsTick | IsRefusing | ClaimsLease, Nonce: 1 << 63, Writer: "a", Limits: roster.DefaultLimits()},
	{Flags: IsTick, Writer: "b", Limits: roster.DefaultLimits(), Batches: [][]byte{[]byte("one"), {}, make([]byte, 300)}},
}

func TestRecordRoundTrip(t *testing.T) {
	for _, want := range sampleRecords {
		got := Record{Limits: roster.DefaultLimits(), Flags: IsRefusing} // Left over from another record.
		if err := got.Decode(want.Encode()); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestARecordMeansWhatItMeantInItsFormat(t *testing.T) {
	for written := format.Oldest; written <= format.Current; written++ {
		var r Record
		if err := r.Decode((&Record{OlderFormat: written, Flags: IsTick | IsRefusing, Nonce: 5 << 32}).Encode()); err != nil {
			t.Fatal(err)
		}
		if r.PausesAbsence() != (written < 7) || (r.Run() == 5) != (written >= 7) {
			t.Errorf("in format %d, a refusing tick has run %d, and pauses absence: %v", written, r.Run(), r.PausesAbsence())
		}
	}
}

func FuzzRecordDecodesOrFails(f *testing.F) {
	for _, r := range sampleRecords {
		data := r.Encode()
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Record
		if first.Decode(data) != nil {
			return
		}
		if err := second.Decode(first.Encode()); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func TestNoUnknownVersionIsTakenForDamage(t *testing.T) {
	var r Record
	data := r.AppendHeader(nil)
	for version := format.Current + 1; version < 256; version++ {
		data[0] = byte(version)
		if err := r.Decode(data); !errors.Is(err, format.ErrNewer) {
			t.Errorf("version %d gives %v", version, err)
		}
	}
}

func TestARecordOfAnUnreleasedBuildIsNotTakenForDamage(t *testing.T) {
	var r Record
	data := r.AppendHeader(nil)
	for _, data[0] = range []byte{0, 1, 3, 4} {
		if err := r.Decode(data); err != ErrUnreleased {
			t.Errorf("version %d gives %v", data[0], err)
		}
	}
}
