package main

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestASenderLeavesItsURLOnlyWhenItsConnectionEnds(t *testing.T) {
	var dead, busy, closing atomic.Bool
	first := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if dead.Load() {
			panic(http.ErrAbortHandler)
		}
	}))
	defer first.Close()
	second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if closing.Load() {
			w.Header().Set("Connection", "close")
		}
		if busy.Swap(false) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer second.Close()
	p := &Producers{urls: []string{first.URL, second.URL}}
	tl := &Timeline{st: &Stage{}, buckets: make([]Bucket, 1)}
	p.timeline.Store(tl)
	via, took := &link{newClient(), 0}, []int{}
	for _, change := range []func(){func() {}, func() { dead.Store(true) }, func() { dead.Store(false) }, func() { busy.Store(true) },
		func() { closing.Store(true) }, func() {}, func() {}} {
		change()
		took = append(took, p.deliver(t.Context(), nil, via))
	}
	if b := tl.buckets[0]; !slices.Equal(took, []int{0, 1, 1, 1, 1, 1, 0}) || b.PushesRefused != 1 || b.PushesUnanswered != 1 {
		t.Errorf("taken by %v; %d refused, %d unanswered", took, b.PushesRefused, b.PushesUnanswered)
	}
}

func TestCalmEndsWithTheFirstWideFault(t *testing.T) {
	w, _ := loadWorkload("workloads/rush.yaml", 0.05) // Two narrow faults come no later.
	f, _ := newFleet(w, minute)
	p, err := newProducers(w, f)
	if err != nil || p.calmFor != 10_000 {
		t.Fatalf("calm for %s s, %v", p.calmFor, err)
	}
	stats, sent := newStats(), time.Now()
	p.stats.Store(stats)
	p.zero.Store(sent.UnixMilli() - 9000)
	p.tallyAck(0, sent, sent.Add(-time.Second))
	p.tallyAck(0, sent, sent.Add(-2*time.Second))
	p.tallyAck(0, sent, sent.Add(-6*time.Second))
	p.tallyAck(0, sent.Add(time.Second), sent)
	for name, want := range map[string]int{"calm_ack_punctual_ms": 2, "calm_ack_late_ms": 1, "push_ack_ms": 4} {
		if got := len(stats.values[name]); got != want {
			t.Errorf("%s has %d, want %d", name, got, want)
		}
	}
}
