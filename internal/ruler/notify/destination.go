package notify

import (
	"encoding/json"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/config"

	"vouch/internal/ruler/alert"
)

// destinationOf is equal for Alertmanagers that are sent the same alerts.
func destinationOf(cfg *config.AlertmanagerConfig) alert.Destination {
	text, _ := json.Marshal(cfg.AlertRelabelConfigs) // It is plain data.
	return alert.Destination(xxhash.Sum64(text))
}

// A destination is the Alertmanagers that are sent the same alerts. They are taken for replicas, so it is enough that one accepts an episode.
type destination struct {
	id alert.Destination

	mu       sync.Mutex       // guards the rest
	lost     alert.Span       // the ledger's, when the receipts were made. A recovery gives positions out again
	receipts alert.Receipts   // from this server, whether or not the ledger has them yet
	distinct map[string]int64 // the starts of the episodes that some replica has taken for new ones, by their keys
}

func (a *destination) receiptsIn(lost alert.Span) alert.Receipts {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lost != lost {
		return nil
	}
	return a.receipts
}

func (a *destination) add(lost alert.Span, r alert.Receipt) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lost != lost {
		a.lost = lost
		a.receipts = nil
	}
	a.receipts = a.receipts.With(r)
}
