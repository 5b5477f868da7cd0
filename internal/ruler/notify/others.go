package notify

import (
	"context"
	"time"

	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
)

const (
	unknownAfter = alert.UnknownAfter * time.Millisecond
	// frozenAfter is a gap between two looks that means that the server was not running. It then has as
	// long again to reach the others, before it takes itself for cut off.
	frozenAfter = 30 * time.Second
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
		held, _ := l.to.heldAlerts(ctx, client, l.to.keptLabels())
		for _, a := range held {
			if t := a.decided(); t.After(newest) {
				newest = t
			}
		}
		client.CloseIdleConnections()
	}
	return newest
}
