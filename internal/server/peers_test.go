package server

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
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
			_ = json.NewEncoder(w).Encode(apiv1.Directory{Settings: settings, Formats: apiv1.Formats{Format: format.Current}, State: apiv1.Ready, Self: c.name, History: c.history})
		}))
		p := &peer{Member: Member{Name: "b"}, url: other.URL, client: other.Client()}
		p.seen.Store(unreachable())
		if err := p.probe(t.Context(), settings, "ours/1", Config{Name: "a", Dir: t.TempDir()}.openClock()); err != nil || p.seen.Load().state != c.want {
			t.Errorf("%q of %q is %s (%v), want %s", c.name, c.history, p.seen.Load().state, err, c.want)
		}
		other.Close()
	}
}
