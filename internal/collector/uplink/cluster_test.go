package uplink

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/wire/batch"
)

// clusters says for each of the hosts a, b and c which cluster it is of, by one letter, or that it is down, by a dot.
type clusters struct {
	mu    sync.Mutex
	of    string
	saved string // the cluster that took the last batch
}

func (c *clusters) RoundTrip(req *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w, own := httptest.NewRecorder(), string(c.of[req.URL.Host[0]-'a'])
	meant := req.Header.Get(batch.ClusterHeader)
	if meant != "" {
		w.Header().Set(batch.ClusterHeader, own)
	}
	switch {
	case own == ".":
		return nil, errors.New("it is down")
	case meant != "" && meant != own:
		w.WriteHeader(http.StatusServiceUnavailable)
	case req.Method == http.MethodGet:
		_ = json.NewEncoder(w).Encode(map[string]any{"producer_label": "host", "serving": true, "servers": []string{"http://a", "http://b", "http://c"}, "history": own + "/1"})
	default:
		c.saved = own
		_, _ = w.Write(batch.AppendVerdicts(nil, []batch.Verdict{{Outcome: batch.Saved}}))
	}
	return w.Result(), nil
}

func TestACollectorKeepsToItsClusterUntilAnotherHasTakenItsPlace(t *testing.T) {
	// Each step gives the hosts' clusters, and the one that takes batches then, or is something that happens to the collector.
	for _, story := range []string{
		"XXX=X YXX=X Y.X=X Y..= YX.=X",
		"XXX=X restart YXX=X restart Y..= Y.X=X",
		"XXX=X YY.=Y restart XYY=Y",
		"XXX=X restart YYY=Y",
		"XXX=X YZ.= YYX=X",
		"XXX=X restart Y..= damage Y..=Y",
		"XXX=X reseed Y..=Y",
		"reseed XY.= XX.=X",
		"reseed XY.= .Y.= X..= XX.=X",
	} {
		t.Run(story, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var u *Uplink
				c, file, seeds, stop := &clusters{}, filepath.Join(t.TempDir(), "cluster"), []string{"http://a"}, func() {}
				defer func() { stop() }()
				for step := range strings.FieldsSeq(story) {
					of, want, sends := strings.Cut(step, "=")
					if !sends {
						stop()
						u = nil
						if step == "reseed" {
							seeds = append(seeds, "http://b")
						} else if step == "damage" {
							content, _ := os.ReadFile(file)
							_ = os.WriteFile(file, []byte(strings.Replace(string(content), "//b", "//c", 1)), 0o600)
						}
						continue
					}
					synctest.Wait() // A roll call across the change would see a mixture of the two steps.
					c.mu.Lock()
					c.of, c.saved = of, ""
					c.mu.Unlock()
					if u == nil {
						u, _ = New(seeds, &http.Client{Transport: c}, slog.New(slog.DiscardHandler))
						u.Remember(file)
						ctx, cancel := context.WithCancel(t.Context())
						var wg sync.WaitGroup
						wg.Go(func() { u.Run(ctx) })
						stop = func() { cancel(); wg.Wait() }
					}
					for range 20 {
						time.Sleep(time.Second)
						if _, err := u.Send(t.Context(), [][]byte{numbered(1)}); err == nil && c.saved != want {
							t.Fatalf("at %s a batch went to %s", step, c.saved)
						}
					}
					if c.saved != want {
						t.Fatalf("at %s no batch was taken", step)
					}
				}
			})
		})
	}
}
