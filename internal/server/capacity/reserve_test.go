package capacity

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// A story is a server with a reserve of 400 bytes.
type story struct {
	*testing.T
	reserve
	bytes map[owner]int64
}

func newStory(t *testing.T, atStart int64) *story {
	s := &story{t, reserve{size: 400}, map[owner]int64{{jobPlace: "old"}: atStart}}
	s.observe(s.bytes)
	return s
}

func (s *story) grow(job string, by int64) {
	for range 10 {
		s.bytes[owner{jobPlace: job}] += by / 10
		s.observe(s.bytes)
	}
}

func (s *story) whenFullRefuses(want string) {
	s.Helper()
	refused, exhausted := s.decide(true)
	var jobs []string
	for _, o := range refused {
		jobs = append(jobs, o[jobPlace])
	}
	if exhausted {
		jobs = []string{"everybody"}
	}
	slices.Sort(jobs)
	if got := strings.Join(jobs, " "); got != want {
		s.Errorf("it refuses %q, want %q", got, want)
	}
}

func TestWhoeverHasGrownLatelyIsRefusedAndNotTheLargest(t *testing.T) {
	s := newStory(t, 9000)
	s.grow("node", 7000)
	s.grow("leaky", 1000)
	s.whenFullRefuses("leaky")
	s.grow("node", 50)
	s.grow("new", 50)
	s.whenFullRefuses("leaky")
	s.grow("leaky", -1000)
	s.whenFullRefuses("")
	s.grow("leaky", 100)
	s.whenFullRefuses("leaky")
	if refused, exhausted := s.decide(false); refused != nil || exhausted {
		t.Error("it refuses with room to spare")
	}
}

func TestASecondLeakTakesOnlyItsShare(t *testing.T) {
	s := newStory(t, 9000)
	s.whenFullRefuses("") // A server that starts full knows of no growth.
	s.grow("first", 900)
	s.grow("second", 900)
	s.whenFullRefuses("first second")
}

func TestALeakOfOwnersEndsWithTheReserve(t *testing.T) {
	s := newStory(t, 9000)
	for i := range 40 {
		s.whenFullRefuses("")
		s.grow(strings.Repeat("j", i+1), 10)
	}
	s.whenFullRefuses("everybody")
}

func TestGrowthThatNobodyOwnsEndsAtTheBackstop(t *testing.T) {
	var b backstop
	for _, c := range []struct {
		second, excess int64
		passed         bool
	}{{1, -5, false}, {2, 10, false}, {10, 500, false}, {60, 590, false}, {70, 610, true}, {80, -1, false}, {81, 700, false}} {
		if b.isPassed(c.excess, 0, 100, time.Unix(c.second, 0)) != c.passed {
			t.Errorf("%+v is not so", c)
		}
	}
}

func TestProducersThatGoLeaveTheHeapNoRoomToGrow(t *testing.T) {
	var b backstop
	for _, c := range []struct {
		second, onHeap, promised int64
		passed                   bool
	}{
		{1, -400, 300, false}, {2, -200, 300, false}, // The promises alone make it full.
		{40, -110, 200, false}, {50, -90, 100, true},
		{60, -400, 0, false}, {61, 500, 300, false},
		{100, 590, 150, false}, {110, 610, 0, true},
	} {
		if b.isPassed(c.onHeap+c.promised, c.promised, 100, time.Unix(c.second, 0)) != c.passed {
			t.Errorf("%+v is not so", c)
		}
	}
}
