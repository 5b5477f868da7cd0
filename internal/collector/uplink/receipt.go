package uplink

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

// A receipt is the servers' last word that they have saved something. They are shown it with each request, since servers
// whose disks were all emptied or rolled back have no other way to learn of that.

const saveReceiptEvery = 5 * time.Second

// plainReceipt keeps a damaged file out of the headers, where it would fail every request.
var plainReceipt = regexp.MustCompile(`^[\w.-]+$`)

// keepReceipt also forgets those from the future, as after a restore that has undone a wrong jump of all clocks.
// Servers dismiss such a one now. If it were shown once its time has passed, they would take all the time up to it for lost.
func (r *route) keepReceipt(giver *server, receipt string, shown []string) {
	replaceReceipt(&giver.receipt, receipt, shown)
	last := replaceReceipt(&r.receipt, receipt, shown)
	latest := batch.ReceiptTime(receipt) + clock.Tolerance.Milliseconds()
	if batch.ReceiptTime(last) <= latest {
		return
	}
	all := []*atomic.Value{&r.loadedReceipt}
	for _, s := range r.servers.fromPreferred() {
		all = append(all, &s.receipt)
	}
	for _, kept := range all {
		if old, _ := kept.Load().(string); batch.ReceiptTime(old) > latest {
			kept.Store(receipt)
		}
	}
}

// replaceReceipt returns what it has replaced, if anything. A later receipt gives way only to the reply to a request that
// has shown it. Any other reply has merely been overtaken.
func replaceReceipt(kept *atomic.Value, receipt string, shown []string) (replaced string) {
	for {
		old := kept.Load()
		last, _ := old.(string)
		if batch.ReceiptTime(last) > batch.ReceiptTime(receipt) && !slices.Contains(shown, last) {
			return ""
		} else if kept.CompareAndSwap(old, receipt) {
			return last
		}
	}
}

// showReceipts adds a server's own last one to the newest, or else the earlier process's. Only a shard's owners can judge
// a receipt, and a server of other shards may have come back first and given a newer one.
func (r *route) showReceipts(s *server, request http.Header) {
	for _, kept := range []any{r.receipt.Load(), cmp.Or(s.receipt.Load(), r.loadedReceipt.Load())} {
		if receipt, ok := kept.(string); ok && receipt != request.Get(batch.ReceiptHeader) {
			request.Add(batch.ReceiptHeader, receipt)
		}
	}
}

// LoadReceipt takes that of an earlier process, if the file has one.
func (u *Uplink) LoadReceipt(file string) {
	data, _ := os.ReadFile(file) // It is missing at the first start.
	if plainReceipt.Match(data) {
		u.first.receipt.Store(string(data))
		u.loadedReceipt.Store(string(data))
	}
}

// SaveReceipts keeps the newest in a file until ctx ends. Any collector's will do, so that is not worth a sync or a complaint.
func (u *Uplink) SaveReceipts(ctx context.Context, file string) {
	for saved, running := "", true; running; {
		running = pause.For(ctx, saveReceiptEvery)
		if receipt, _ := u.first.receipt.Load().(string); receipt != saved && os.WriteFile(file+".new", []byte(receipt), 0o600) == nil {
			saved, _ = receipt, os.Rename(file+".new", file)
		}
	}
}
