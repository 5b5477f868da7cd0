package filestore

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
)

func cluster(t *testing.T) (stores []*Store, servers []*httptest.Server) {
	for i := range 3 {
		s := &Store{Dir: t.TempDir(), Client: http.DefaultClient, Peers: func() []string { return []string{servers[(i+1)%3].URL, servers[(i+2)%3].URL} }}
		stores, servers = append(stores, s), append(servers, httptest.NewServer(s))
		t.Cleanup(servers[i].Close)
	}
	return stores, servers
}

func copies(stores []*Store, name string) (n int) {
	for _, s := range stores {
		if _, err := s.read(name); err == nil {
			n++
		}
	}
	return n
}

func TestAFileIsSavedOnlyOnceASecondServerHasIt(t *testing.T) {
	stores, servers := cluster(t)
	servers[1].Close()
	if name, err := stores[0].Put(t.Context(), 1, []byte("steps")); err != nil || copies(stores, name) != 2 {
		t.Errorf("with one server down: %v, and %d copies", err, copies(stores, name))
	}
	servers[2].Close()
	if _, err := stores[0].Put(t.Context(), 1, []byte("steps")); err == nil {
		t.Error("one copy was enough")
	}
}

func TestDamageIsReadAroundAndRepaired(t *testing.T) {
	stores, servers := cluster(t)
	var names []string
	for _, s := range stores {
		name, err := s.Put(t.Context(), 1, []byte("steps"))
		if err != nil {
			t.Fatal(err)
		}
		names = append(names, name)
	}
	tendAll := func() {
		for range names { // Each call scrubs one.
			for _, s := range stores {
				if err := s.Tend(t.Context(), names, 2); err != nil {
					t.Fatal(err)
				}
			}
		}
		if slices.ContainsFunc(names, func(name string) bool { return copies(stores, name) < 3 }) {
			t.Fatal("a server lacks a file")
		}
	}
	rot := func(s *Store, name string) {
		if err := os.WriteFile(filepath.Join(s.Dir, name), []byte("stepz"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	tendAll()
	for i, name := range names {
		rot(stores[i], name)
		rot(stores[(i+1)%3], name)
		if data, err := stores[i].Get(t.Context(), name); string(data) != "steps" {
			t.Fatalf("it reads %q, %v", data, err)
		}
	}
	tendAll()

	for _, s := range stores {
		rot(s, names[0])
	}
	if _, err := stores[0].Get(t.Context(), names[0]); !errors.Is(err, ErrLost) {
		t.Errorf("with no sound copy: %v", err)
	}
	servers[1].Close()
	if _, err := stores[0].Get(t.Context(), names[0]); err == nil || errors.Is(err, ErrLost) {
		t.Errorf("while a server that may have one is away: %v", err)
	}
}

func TestAFileGoesOnlyWhenItCanNeverBeListed(t *testing.T) {
	s := &Store{Dir: t.TempDir(), Peers: func() []string { return nil }}
	name, _ := s.Put(t.Context(), 100, []byte("steps"))
	f := func(listed []string, now int64, want int) {
		t.Helper()
		for range 2 {
			_ = s.Tend(t.Context(), listed, now)
		}
		if got := copies([]*Store{s}, name); got != want {
			t.Fatalf("at %d, with %q listed, there are %d copies", now, listed, got)
		}
	}
	f(nil, 100, 1)
	f([]string{name}, 101, 1)
	f([]string{"200-0000000000000000-00000000"}, 101, 1) // Its successor has yet to come.
	f(nil, 101, 0)
}

func TestAFileIsSavedOnlyOnceASecondZoneHasIt(t *testing.T) {
	stores, servers := cluster(t)
	stores[0].OtherZones = func() []string { return []string{servers[2].URL} }
	if name, err := stores[0].Put(t.Context(), 1, []byte("steps")); err != nil || copies(stores[2:], name) != 1 {
		t.Errorf("the other zone has no copy: %v", err)
	}
	servers[2].Close()
	if _, err := stores[0].Put(t.Context(), 1, []byte("steps")); err == nil {
		t.Error("one zone was enough")
	}
}

// Each call to a machine that is gone takes peerTimeout.
func TestAServerThatGivesNoReplyIsAskedLast(t *testing.T) {
	stores, servers := cluster(t)
	var calls atomic.Int32
	servers[1] = httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		calls.Add(1)
		panic(http.ErrAbortHandler)
	}))
	defer servers[1].Close()
	var names []string
	for range 30 {
		name, err := stores[0].Put(t.Context(), 1, []byte("steps"))
		if err != nil {
			t.Fatal(err)
		}
		names = append(names, name)
	}
	if err := errors.Join(os.RemoveAll(stores[0].Dir), stores[0].Tend(t.Context(), names, 2)); err != nil || calls.Load() > 1 {
		t.Errorf("it was asked %d times: %v", calls.Load(), err)
	}
}
