package importer

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/collector/uplink"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A server of the version before cannot read an import's batches, and calls them invalid.
type upgradedAt time.Time

func (at upgradedAt) RoundTrip(req *http.Request) (*http.Response, error) {
	w, cluster, outcome := httptest.NewRecorder(), format.Mended, batch.Saved
	if time.Now().Before(time.Time(at)) {
		cluster, outcome = format.Mended-1, batch.Invalid
	}
	w.Header().Set(format.Header, strconv.Itoa(cluster))
	if path.Base(req.URL.Path) == "cluster" {
		_ = json.NewEncoder(w).Encode(map[string]any{"producer_label": "instance", "servers": []string{"http://0"}, "serving": true})
	} else {
		_, _ = w.Write(batch.AppendVerdicts(nil, []batch.Verdict{{Outcome: outcome}}))
	}
	return w.Result(), nil
}

func TestAnImportSkipsNothingThatAnOlderServerCannotRead(t *testing.T) {
	for _, wait := range []time.Duration{time.Minute, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			link, err := uplink.New([]string{"http://0"}, &http.Client{Transport: upgradedAt(time.Now().Add(wait))}, slog.New(slog.DiscardHandler))
			check(t, err)
			var running sync.WaitGroup
			defer running.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			running.Go(func() { link.Run(ctx) })
			<-link.Connected()
			v, err := send(ctx, link, (&batch.Batch{Producer: "h", Imported: true}).AppendTo(nil))
			if v.Outcome == batch.Invalid || (err == nil) != (wait < timeout) {
				t.Errorf("with an upgrade after %s: %+v, %v", wait, v, err)
			}
		})
	}
}
