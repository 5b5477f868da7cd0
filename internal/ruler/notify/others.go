package notify

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"

	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
)

const (
	unknownAfter = alert.UnknownAfter * time.Millisecond
	// frozenAfter is a gap between two looks that means that the server was not running. It then has as
	// long again to reach the others, before it takes itself for cut off.
	frozenAfter   = 30 * time.Second
	askTimeout    = 5 * time.Second
	longestAlerts = 256 << 20 // bytes of an Alertmanager's list
)

// watchOthers finds out whether the server is alone: it has long been without a majority, and no other server seems to decide rules.
// To a server that is behind, every rule looks stalled, so it says that only then.
// It asks Alertmanager, which is the one place that both sides of a partition may reach.
func (n *Notifier) watchOthers(ctx context.Context) {
	var last, wokeAt, askedAt, othersAt time.Time
	for pause.For(ctx, lookEvery) {
		now := time.Now() // The cluster's clock stands still until it is set.
		hasRules := false
		n.cfg.Server.ReadLedger(func(l *alert.Ledger, clusters int64) {
			now = time.UnixMilli(clusters)
			hasRules = len(l.States) > 0
		})
		if now.Sub(last).Abs() > frozenAfter {
			wokeAt = now
		}
		last = now
		behind, _ := n.cfg.Server.Unconfirmed()
		isolated := n.cfg.Server.NeverReady() || (hasRules && behind > unknownAfter && now.Sub(wokeAt) > frozenAfter)
		if isolated && now.Sub(othersAt) >= unknownAfter && time.Since(askedAt) > resendEvery*time.Millisecond {
			askedAt = time.Now()
			othersAt = n.newestWatermark(ctx)
		}
		n.alone.Store(isolated && now.Sub(othersAt) >= unknownAfter)
	}
}

func (n *Notifier) ownAlerts() []alert.Alert {
	own := n.cfg.Server.OwnAlerts()
	if n.alone.Load() && n.cfg.Server.NeverReady() {
		own = append(own, alert.Unready(n.cfg.Name, n.cfg.ExternalURL))
	}
	return own
}

// newestWatermark returns how far the cluster had decided, by the alerts that its Alertmanagers hold.
// One that cannot be asked counts for nothing: the caller then pages, which is the safe mistake.
func (n *Notifier) newestWatermark(ctx context.Context) (newest time.Time) {
	for _, l := range *n.links.Load() {
		client, err := n.connect(l.to.cfg)
		if err != nil {
			continue
		}
		held, _ := l.to.heldAlerts(ctx, client)
		for _, a := range held {
			if t := a.decided(); t.After(newest) {
				newest = t
			}
		}
		client.CloseIdleConnections()
	}
	return newest
}

// keptLabels returns the external labels that alerts still have when they arrive. A pair drops its replica label.
func (a *alertmanager) keptLabels() labels.Labels {
	kept := labels.NewBuilder(a.external)
	for _, c := range a.relabel {
		if c.Action == relabel.LabelDrop || c.Action == relabel.LabelKeep {
			relabel.ProcessBuilder(kept, c)
		}
	}
	return kept.Labels()
}

// heldAlerts lists the cluster's alerts that the Alertmanager has as firing, or those of them that have some labels.
func (a *alertmanager) heldAlerts(ctx context.Context, client *http.Client, with ...labels.Label) (alerts []heldAlert, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	wanted := a.keptLabels()
	if len(with) > 0 {
		wanted = labels.New(with...)
	}
	filters := url.Values{}
	wanted.Range(func(l labels.Label) { filters.Add("filter", fmt.Sprintf("%s=%q", l.Name, l.Value)) })
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url.String(), nil)
	if err != nil {
		return nil, err
	}
	req.URL.RawQuery = filters.Encode()
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(io.LimitReader(resp.Body, longestAlerts)).Decode(&alerts); err != nil {
		return nil, err
	}
	return alerts, nil
}

type heldAlert struct {
	Labels       labels.Labels
	StartsAt     time.Time
	EndsAt       time.Time
	Annotations  map[string]string
	GeneratorURL string
}

// decided returns how far the alert's rule had got, or zero if it is none of ours. A plain notification says so only in its link.
func (a heldAlert) decided() time.Time {
	t, err := time.Parse(time.RFC3339, a.Annotations[watermarkNote])
	if _, view, ours := strings.Cut(a.GeneratorURL, "/#/query?"); err != nil && ours {
		params, _ := url.ParseQuery(view) // Without the time, the next call fails.
		if step, err := strconv.ParseFloat(params.Get("end"), 64); err == nil {
			return time.Unix(int64(step), 0)
		}
	}
	return t
}
