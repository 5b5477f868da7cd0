package server

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/format"
)

func TestAStrangerAtAPeersAddressIsNoPeer(t *testing.T) {
	settings := apiv1.Settings{Shards: 1}
	for _, c := range []struct {
		name, history string
		want          apiv1.State
	}{
		{"b", "ours/2", apiv1.Ready},
		{"", "", apiv1.Ready}, // An older build says neither.
		{"c", "ours/1", apiv1.Unreachable},
		{"b", "theirs/1", apiv1.Unreachable},
	} {
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(apiv1.Directory{Settings: settings, Support: format.Support{Format: format.Newest()}, State: apiv1.Ready, Self: c.name, History: c.history})
		}))
		p := &peer{Member: Member{Name: "b"}, url: other.URL, client: other.Client()}
		p.seen.Store(unreachable())
		if err := p.probe(t.Context(), settings, "ours/1", Config{Name: "a", Dir: t.TempDir()}.openClock()); err != nil || p.seen.Load().state != c.want {
			t.Errorf("%q of %q is %s (%v), want %s", c.name, c.history, p.seen.Load().state, err, c.want)
		}
		other.Close()
	}
}

func TestAnEmptiedServerOfTheVersionBeforeKeepsNoOtherFromStarting(t *testing.T) {
	settings, older := apiv1.Settings{Shards: 1}, format.Oldest()-1
	for _, c := range []struct {
		folder  string
		newest  int
		refused bool
	}{{"store", older + 1, false}, {"store", older, true}, {"", older + 1, true}} {
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(apiv1.Directory{Settings: settings, Support: format.Support{Format: older, Newest: c.newest}})
		}))
		cfg := Config{Name: "a", Dir: t.TempDir()}
		if err := os.MkdirAll(filepath.Join(cfg.Dir, c.folder), 0o700); err != nil {
			t.Fatal(err)
		}
		p := cfg.newPeer(Member{Name: "b"})
		p.url, p.client = other.URL, other.Client()
		if err := p.probe(t.Context(), settings, "", cfg.openClock()); (err != nil) != c.refused {
			t.Errorf("%+v gives %v", c, err)
		}
		other.Close()
	}
}

func TestAServerGivesWayToAPeerWithADraftOfItsFormat(t *testing.T) {
	settings := apiv1.Settings{Shards: 1}
	for support, refused := range map[format.Support]bool{
		{Format: format.Mended, Newest: format.Mended}:              true,
		{Format: format.Mended - 1, Newest: format.Mended}:          true, // Both would rise, each to its own rules.
		{Format: format.Mended - 1, Newest: format.Mended - 1}:      false,
		{Format: format.Mended, Newest: format.Mended, Final: true}: false,
	} {
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(apiv1.Directory{Settings: settings, Support: support})
		}))
		cfg := Config{Name: "a", Dir: t.TempDir()}
		p := cfg.newPeer(Member{Name: "b"})
		p.url, p.client = other.URL, other.Client()
		if err := p.probe(t.Context(), settings, "", cfg.openClock()); (err != nil) != refused || refused && p.seen.Load().support.Newest != 0 {
			t.Errorf("%+v gives %v", support, err)
		}
		other.Close()
	}
}
