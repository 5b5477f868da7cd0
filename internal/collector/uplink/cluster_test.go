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
	"unicode"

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

// manySeeds has a letter for each of the hosts from a on, as clusters has. Each cluster's members are the hosts that have its
// letter or are down. A small letter stands for a server that is not serving, and believes that all hosts are its members.
type manySeeds struct {
	of string

	mu    sync.Mutex
	asked map[string]bool
}

func (c *manySeeds) urls(of func(cluster rune) bool) (urls []string) {
	for i, cluster := range c.of {
		if of(cluster) {
			urls = append(urls, "http://"+string(rune('a'+i)))
		}
	}
	return urls
}

func (c *manySeeds) RoundTrip(req *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asked[req.URL.Host] = true
	w, own := httptest.NewRecorder(), rune(c.of[req.URL.Host[0]-'a'])
	if own == '.' {
		return nil, errors.New("it is down")
	}
	serving := unicode.IsUpper(own)
	members := c.urls(func(cluster rune) bool { return cluster == own || cluster == '.' || !serving })
	_ = json.NewEncoder(w).Encode(map[string]any{"producer_label": "host", "serving": serving, "servers": members, "history": string(own) + "/1"})
	return w.Result(), nil
}

func TestANewCollectorAsksAllOfManySeedsOnlyIfItMust(t *testing.T) {
	for _, c := range []struct {
		of, chosen string
		runs       time.Duration
		mostAsked  int
	}{
		{"XXXXXXXXX", "X", time.Minute / 2, 1},
		{"XXXX.XXXX", "X", time.Minute / 2, 3},
		{"........X", "X", 5 * time.Minute, 9},
		{"XXXXXXXXY", "", time.Minute, 9},
		{"XXXXyXXXX", "", time.Minute, 9},
	} {
		t.Run(c.of, func(t *testing.T) {
			for range 20 { // Each has an order of its own.
				synctest.Test(t, func(t *testing.T) {
					seeds := &manySeeds{of: c.of, asked: map[string]bool{}}
					u, _ := New(seeds.urls(func(rune) bool { return true }), &http.Client{Transport: seeds}, slog.New(slog.DiscardHandler))
					ctx, cancel := context.WithTimeout(t.Context(), c.runs)
					defer cancel()
					u.Run(ctx)
					if chosen, conflict := u.Cluster(); chosen != c.chosen || (conflict != nil) != (c.chosen == "") || len(seeds.asked) > c.mostAsked {
						t.Fatalf("it has asked %d servers, and chosen %q: %v", len(seeds.asked), chosen, conflict)
					}
				})
			}
		})
	}
}
