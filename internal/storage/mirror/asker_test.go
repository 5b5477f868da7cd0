package mirror

import (
	"testing"

	"vouch/internal/storage/slabs"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/format"
)

func TestAPatientQuestionSaysWhoAsksFromFormat9On(t *testing.T) {
	f := newFleet(t)
	for _, asker := range []slabs.Asker{slabs.Person, slabs.Rule} {
		for inUse, want := range map[int]slabs.Asker{8: slabs.Unnamed, 9: asker} {
			f.requests[0].Asker = asker
			r := read{Client: &Client{InUse: new(format.InUse)}, requests: f.requests, patient: true}
			r.InUse.Raise(inUse)
			q := f.owner().decodeQuestion(codec.NewDecoder(r.appendManner(encodeQuestion(f.places, f.requests))))
			if q.prompt || q.requests[0].Asker != want {
				t.Errorf("in format %d, asker %d arrives as %+v", inUse, asker, q)
			}
		}
	}
}
