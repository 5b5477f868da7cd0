package share

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

func TestAProducerIsHeldToItsOwnUsualRate(t *testing.T) {
	const large = 1 << 20
	for _, interval := range []time.Duration{time.Second, 15 * time.Second, 2 * time.Minute} {
		var m Meter
		now := time.Duration(0)
		scrape := func(producer string, crowded bool) (overQuota bool) {
			for range 10 {
				now += time.Millisecond
				overQuota = m.Charge(producer, large/10, now, crowded).OverQuota
			}
			return overQuota
		}
		if !scrape("old", false) {
			t.Error("a unknown sender's megabyte is usual")
		}
		for ; now < 5*time.Minute; now += interval {
			scrape("old", false)
		}
		for ; now < time.Hour; now += interval {
			if scrape("old", true) || !scrape("new", true) {
				t.Fatalf("every %v, at %v: the old producer is over-quota data, or the new one has become usual in a crowd", interval, now)
			}
		}
		if !m.Charge("old", 100*large, now, true).OverQuota {
			t.Error("a hundred scrapes at once are usual")
		}
		m.Refund("old", 100*large)
		if scrape("old", true) {
			t.Error("what was turned away still counts")
		}
		m.Charge("other", 1, now+2*forgetAfter, false)
		if m.Producers() != 1 {
			t.Errorf("%d producers are remembered", m.Producers())
		}
	}
}

func TestAFullMeterKeepsThoseThatItKnows(t *testing.T) {
	m := Meter{Most: 3}
	for i := range 100 {
		m.Charge(strconv.Itoa(i), 10, 0, false)
	}
	known, stranger := m.Charge("0", 10, 0, false), m.Charge("99", 10, 0, false)
	if m.Producers() != 3 || known.Bytes != 20 || stranger.Bytes != 10 {
		t.Errorf("it remembers %d producers, and ranks the first as %v and the last as %v", m.Producers(), known, stranger)
	}
}

func TestAQueueServesTheLightestAndShedsTheHeaviest(t *testing.T) {
	var q Queue[int]
	for i, rank := range []Rank{{true, 5}, {false, 9}, {true, 1}, {false, 9}, {true, 5}, {false, 2}} {
		q.Push(i, rank, 10)
	}
	var order []int
	q.Shed(50, func(i int) { order = append(order, i) })
	for q.Remove(func(i int) bool { return i == 2 }); q.Len() > 0; {
		order = append(order, q.Pop())
	}
	if !slices.Equal(order, []int{4, 5, 1, 3, 0}) || q.Bytes() != 0 {
		t.Errorf("they left as %v, and %d bytes are left", order, q.Bytes())
	}
}

func TestLargeClaimsLeaveRoomForSmallOnes(t *testing.T) {
	room := Room{Bytes: 1 << 20}
	for _, size := range []int{100 << 10, 1 << 10, 10} {
		taken := 0
		for c := room.Claim(); c.Grow(size); c = room.Claim() {
			defer c.Release()
			taken++
		}
		if taken == 0 || room.used.Load() > room.Bytes {
			t.Errorf("%d claims of %d bytes were granted, and %d are in use", taken, size, room.used.Load())
		}
	}
}
