package meter

import (
	"context"
	"errors"
	"slices"
	"testing"

	"vouch/internal/sched/share"
)

func TestLargeRequestsShareARoomAndLeaveSomeForSmallOnes(t *testing.T) {
	ctx, room := t.Context(), &share.Room{Bytes: 2 << 30}
	first, second, small := &Meter{Room: room}, &Meter{Room: room}, &Meter{Room: room}
	large := Cost{Bytes: 700 << 20}
	if err := first.Charge(ctx, large); err != nil {
		t.Fatal(err)
	}
	if err := first.Charge(ctx, large); !errors.Is(err, ErrLimit) {
		t.Fatalf("beyond its own limit: %v", err)
	}
	if err := second.Charge(ctx, large); err == nil || errors.Is(err, ErrLimit) {
		t.Fatalf("beyond the room: %v", err)
	}
	if err := small.Charge(ctx, Cost{Bytes: 1 << 20}); err != nil {
		t.Fatal(err)
	}
	first.Close()
	if err := second.Charge(ctx, large); err != nil {
		t.Fatal(err)
	}
}

// turns notes each wait, and its release as the negative.
type turns []int64

func (q *turns) Wait(_ context.Context, work int64) (Turn, error) {
	*q = append(*q, work)
	return turn(func() { *q = append(*q, -work) }), nil
}

type turn func()

func (t turn) Release()        { t() }
func (turn) Aside(wait func()) { wait() }

func TestARequestWaitsOnceItIsCostlyAndHoldsOneTurn(t *testing.T) {
	var q turns
	m := &Meter{Queue: &q}
	for _, work := range []int64{freeWork, 1, 1, longWork, longWork} {
		if err := m.Charge(t.Context(), Cost{Work: work}); err != nil {
			t.Fatal(err)
		}
	}
	m.Close()
	if want := []int64{freeWork + 1, -freeWork - 1, freeWork + 2 + longWork, -freeWork - 2 - longWork}; !slices.Equal(q, want) {
		t.Fatalf("%d, want %d", q, want)
	}
}

func TestOneOfManyLargeRequestsEndsThoughTheOthersComeAgainAtOnce(t *testing.T) {
	const roomBytes, piece, needed = 256 << 20, 1 << 20, 100 << 20
	room, requests := &share.Room{Bytes: roomBytes}, make([]Meter, 60)
	for range 1000 {
		for i := range requests {
			m := &requests[i]
			m.Room = room
			if m.Charge(t.Context(), Cost{Bytes: piece}) != nil {
				m.Close()
			} else if m.Held() >= needed {
				small := Meter{Room: room}
				if err := small.Charge(t.Context(), Cost{Bytes: 200 << 10}); err != nil {
					t.Error(err)
				}
				return
			}
		}
	}
	t.Error("none is ever answered")
}
