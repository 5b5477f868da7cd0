package query

import (
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// When a new dashboard is opened for hundreds of hosts or services, each of its queries is one that this server has never seen. But they
// differ only in their labels' values, as those of somebody who tries things out do not.

// templates remembers the first text of each template that has lately come. A slot has half of the hash of each. It is safe for concurrent use.
type templates [4096]atomic.Uint64

// isFamiliar reports whether another query with the same step has had the same text, but for its strings.
func (all *templates) isFamiliar(expr string, step int64) bool {
	const half = 32
	template := templateOf(expr) + uint64(step)
	slot, own := &all[template%uint64(len(all))], template>>half<<half|xxhash.Sum64String(expr)>>half
	if first := slot.Load(); first>>half == own>>half {
		return first != own
	}
	slot.Store(own)
	return false
}

// templateOf hashes what lies outside double quotes. Other ways to write a string only make fewer texts alike.
func templateOf(expr string) uint64 {
	var h xxhash.Digest
	h.Reset()
	isString := false
	for part := range strings.SplitSeq(expr, `"`) {
		if !isString {
			_, _ = h.WriteString(part) // It never fails.
		}
		isString = !isString
	}
	return h.Sum64()
}

// seemsPanel reports whether a client's query is likely to come again, even if it is new.
func (a *attempt) seemsPanel() bool {
	followsPresent := a.req.Grid.End >= a.now-recursWithin
	return a.req.isClients() && !a.nested && followsPresent && a.templates.isFamiliar(a.req.Expr, a.req.Grid.Step)
}
