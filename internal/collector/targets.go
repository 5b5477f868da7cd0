package collector

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/config"

	"vouch/internal/collector/scraper"
	"vouch/internal/collector/stream"
	"vouch/internal/collector/uplink"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
)

const (
	targetsPath = "/api/v1/targets"
	reloadPath  = "/-/reload"
	// lookEvery is how soon the cluster hears why a target has begun to fail.
	lookEvery = 5 * time.Second
	// maxReported keeps the report of a collector that has lost a whole site small.
	maxReported = 1000
)

// targets is what a collector scrapes. It outlasts each scraper, and so does the last good configuration.
type targets struct {
	cfg          Config
	scraper      atomic.Pointer[scraper.Scraper] // nil until scraping has begun
	reloadFailed atomic.Bool

	mu     sync.Mutex // guards loaded, and lets one reload happen at a time
	loaded *config.Config
}

func (t *targets) load() error {
	if t.cfg.ConfigFile == "" {
		return errors.New("this collector was started without --config, and has nothing to reload")
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	next, err := scraper.Load(t.cfg.ConfigFile, t.cfg.ConfigVars, t.cfg.Logger)
	if s := t.scraper.Load(); err == nil && s != nil {
		err = s.Apply(next)
	}
	if err == nil {
		t.loaded = next
	}
	t.reloadFailed.Store(err != nil)
	return err
}

func (t *targets) reload() error {
	err := t.load()
	if err != nil {
		t.cfg.Logger.Error("cannot reload; keeping the configuration as it was; correct the file and reload again", "err", err)
	} else {
		t.cfg.Logger.Info("reloaded the configuration", "file", t.cfg.ConfigFile)
	}
	return err
}

func (t *targets) reloadOnSignal(ctx context.Context) {
	for {
		select {
		case <-t.cfg.Reload:
			_ = t.reload() // It has been logged.
		case <-ctx.Done():
			return
		}
	}
}

// scrape lasts until ctx ends. forGood then says whether the collector is stopping, or only starts over.
func (t *targets) scrape(ctx context.Context, producerLabel string, streams *stream.Set, forGood func() bool) error {
	t.mu.Lock()
	s, err := scraper.New(ctx, t.loaded, streams, scraper.Settings{
		ProducerLabel: producerLabel, ReplicaLabels: t.cfg.ReplicaLabels, CutReplica: t.cfg.ReplicaLabels.Cut,
		Dir: filepath.Join(t.cfg.Dir, targetsFolder), Logger: t.cfg.Logger,
	})
	t.scraper.Store(s)
	t.mu.Unlock()
	if err != nil {
		return err
	}
	defer t.scraper.Store(nil)
	err = s.Run()
	if streams.SignOff && forGood() {
		s.SignOff()
	}
	return err
}

// reportErrors keeps the cluster told of why targets fail. That they do is in their samples.
func (t *targets) reportErrors(ctx context.Context, link *uplink.Uplink) {
	var told int
	var next time.Time
	for pause.For(ctx, uplink.Jitter(lookEvery)) {
		var failing []apiv1.Target
		if s := t.scraper.Load(); s != nil {
			failing = s.Failing()
		}
		if len(failing) > told || len(failing) > 0 && time.Now().After(next) {
			next = time.Now().Add(apiv1.ScrapeErrorsEvery)
			if err := link.ReportErrors(ctx, failing[:min(len(failing), maxReported)]); err != nil {
				t.cfg.Logger.Debug("cannot tell the cluster why targets fail", "err", err)
			}
		}
		told = len(failing)
	}
}

func (t *targets) serveReload(w http.ResponseWriter, _ *http.Request) {
	if err := t.reload(); err != nil {
		http.Error(w, "the configuration is as it was: "+err.Error(), http.StatusInternalServerError) // as Prometheus does
		return
	}
	fmt.Fprintln(w, "reloaded")
}

// serveList takes Prometheus's parameters, state and scrapePool.
func (t *targets) serveList(w http.ResponseWriter, r *http.Request) {
	all := apiv1.Targets{Active: []apiv1.Target{}, Dropped: []apiv1.DroppedTarget{}}
	if s := t.scraper.Load(); s != nil {
		all = s.Targets()
	}
	state := r.URL.Query().Get("state")
	pool := r.URL.Query().Get("scrapePool")
	all.Active = slices.DeleteFunc(all.Active, func(t apiv1.Target) bool { return state == "dropped" || pool != "" && t.Pool != pool })
	all.Dropped = slices.DeleteFunc(all.Dropped, func(t apiv1.DroppedTarget) bool { return state == "active" || pool != "" && t.Pool != pool })
	all.Count = len(all.Active)
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": all}) // The client has gone.
}
