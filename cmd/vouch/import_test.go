package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"

	"vouch/internal/collector/shardtest"
)

func TestAnImportBeginsAgainIfItsBookmarkWouldLeaveSamplesOut(t *testing.T) {
	const samples = 600 // They take several requests.
	dir := t.TempDir()
	db, err := tsdb.Open(dir, nil, nil, tsdb.DefaultOptions(), nil)
	if err != nil {
		t.Fatal(err)
	}
	appender := db.Appender(t.Context())
	for i := range samples {
		_, _ = appender.Append(0, labels.FromStrings("__name__", "x", "instance", "h"), time.Now().Add(time.Duration(i-2*samples)*time.Minute).UnixMilli(), 1)
	}
	if err := appender.Commit(); err != nil || db.Close() != nil {
		t.Fatal(err)
	}
	// The first run is interrupted at its third request. Then the cluster changes, and the second run is left to finish.
	f := func(name, before, after string, lost bool) {
		t.Run(name, func(t *testing.T) {
			cluster, requests := shardtest.New(t, "instance"), atomic.Int32{}
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/internal/v1/cluster" {
					fmt.Fprintf(w, `{"serving": true, "producer_label": "instance", %s}`, map[bool]string{true: before, false: after}[ctx.Err() == nil])
				} else if strings.HasSuffix(r.URL.Path, "/batches") && requests.Add(1) == 3 {
					interrupt()
					http.Error(w, "not now", http.StatusServiceUnavailable)
				} else {
					cluster.ServeHTTP(w, r)
				}
			}))
			defer server.Close()
			args := []string{"import", dir, "--server", server.URL, "--bookmark", filepath.Join(t.TempDir(), "bookmark")}
			run := func(ctx context.Context) error {
				cmd := rootCommand()
				cmd.SetArgs(args)
				cmd.SetOut(io.Discard)
				cmd.SetErr(io.Discard)
				return cmd.ExecuteContext(ctx)
			}
			if err := run(ctx); err == nil || ctx.Err() == nil {
				t.Fatal("it was not interrupted: ", err)
			}
			if lost {
				cluster.Wipe()
			}
			if err := run(t.Context()); err != nil {
				t.Fatal(err)
			}
			if got := len(cluster.Saved()[`{__name__="x", instance="h"}`].Floats); got != samples {
				t.Errorf("%d of %d samples are saved", got, samples)
			}
		})
	}
	f("the retention is raised", `"retention": "1000m"`, `"retention": "1d"`, false)
	f("the cluster is another", `"history": "a"`, `"history": "b"`, true)
}
