package rosterview_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func TestABacklogOfManyPiecesRevisesNoOtherProducer(t *testing.T) {
	const draining, records, now = 100, 2000, 1_800_000_000_000
	r := roster.New("instance")
	r.Begin(1, now)
	rostertest.Push(r, now, []labels.Labels{labels.FromStrings("__name__", "x", "instance", "calm")}, rostertest.One)
	for host := 1; host <= draining; host++ {
		rostertest.Push(r, now, []labels.Labels{labels.FromStrings("__name__", "x", "instance", fmt.Sprint(host))}, rostertest.One)
	}
	r.Publish()
	first := r.Position() + 1
	for position := first; position < first+records; position++ {
		update := rosterview.Update{Publication: rosterview.Publication{Position: position, Clock: now}}
		for host := range int32(draining) {
			update.Revisions = append(update.Revisions, rosterview.Revision{Position: position, Producer: 1 + host, From: int64(position)})
		}
		r.View().Publish(&update)
	}
	firstRevised := func(host string, after uint64) int64 {
		return r.View().FirstAdded(rosterview.NewScope([]rosterview.Selector{selector("__name__", "x", "instance", host)}), after)
	}
	for after := first; after < first+records-1; after += 99 {
		if got := firstRevised("calm", after); got != batch.Forever {
			t.Fatalf("after %d, a calm host is revised from %d", after, got)
		}
		got, want := firstRevised("7", after), int64(after+1)
		if isRecent := after > first+records-150; got > want || isRecent && got != want {
			t.Fatalf("after %d, a draining host is revised from %d, want %d", after, got, want)
		}
	}
}
