package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"

	"vouch/internal/collector/shardtest"
)

// writeBlock returns a folder with one block, which has some Thanos labels, and each series for the hour before the last.
func writeBlock(t *testing.T, thanos map[string]string, series ...string) string {
	var all []storage.Series
	for turn, text := range series {
		name, err := parser.NewParser(parser.Options{}).ParseMetric(text)
		if err != nil {
			t.Fatal(err)
		}
		s := promql.Series{Metric: name}
		for minute := range 60 {
			s.Floats = append(s.Floats, promql.FPoint{T: time.Now().Add(time.Duration(minute-120)*time.Minute).UnixMilli() + int64(turn), F: 1})
		}
		all = append(all, promql.NewStorageSeries(s))
	}
	dir := t.TempDir()
	block, err := tsdb.CreateBlock(all, dir, 0, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	path, meta := filepath.Join(block, "meta.json"), map[string]any{"thanos": map[string]any{"labels": thanos}}
	text, err := os.ReadFile(path)
	err = errors.Join(err, json.Unmarshal(text, &meta))
	text, _ = json.Marshal(meta)
	if err := errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func runImport(t *testing.T, cluster http.Handler, dir string, flags ...string) error {
	server := httptest.NewServer(cluster)
	defer server.Close()
	cmd := rootCommand()
	cmd.SetArgs(append([]string{"import", dir, "--server", server.URL, "--bookmark", filepath.Join(t.TempDir(), "bookmark")}, flags...))
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	return cmd.ExecuteContext(t.Context())
}

func TestAnImportNamesSeriesAsAGatewayWouldOrSendsNothing(t *testing.T) {
	pair := []string{`x{instance="h",prometheus_replica="a"}`, `x{instance="h",prometheus_replica="b"}`}
	one := []string{`x{instance="h"}`}
	for _, c := range []struct {
		series       []string
		thanos       map[string]string
		flags        string
		saved, fails string
	}{
		{series: pair, fails: `--match '{prometheus_replica="a"}'`},
		{series: []string{`x{instance="h"}`, `x{instance="h",__replica__="a"}`}, fails: `--match '{__replica__="a"}'`},
		{series: pair, flags: `--match {prometheus_replica="b"}`, saved: `{x, instance="h"}`},
		{series: pair, flags: `--replica-label __replica__`, saved: `{x, instance="h", prometheus_replica="a"} {x, instance="h", prometheus_replica="b"}`},
		{series: []string{`x{prometheus_replica="p-0"}`, `x{prometheus_replica="p-shard-1-0"}`}, saved: `{x, prometheus_shard="1"} {x}`},
		{series: []string{`x{instance="h",ha="a"}`, `x{instance="h",ha="b"}`}, flags: `--replica-label ha`, fails: "two replicas"},
		{series: []string{`x{instance="db",replica="2"}`}, saved: `{x, instance="db", replica="2"}`},
		{series: one, flags: `--label __replica__=a`, saved: `{x, instance="h"}`},
		{series: one, thanos: map[string]string{"region": "eu", "prometheus_replica": "a"}, saved: `{x, instance="h", region="eu"}`},
		{series: one, thanos: map[string]string{"region": "eu", "site": "s"}, flags: `--label region=west`, saved: `{x, instance="h", region="west", site="s"}`},
		{series: []string{`x{region="us"}`}, thanos: map[string]string{"region": "eu"}, saved: `{x, region="us"}`},
		{series: one, thanos: map[string]string{"region": "eu", "replica": "a"}, fails: "--replica-label replica"},
		{series: one, thanos: map[string]string{"region": "eu", "replica": "a"}, flags: `--replica-label replica`, saved: `{x, instance="h", region="eu"}`},
		{series: one, thanos: map[string]string{"region": "eu", "replica": "a"}, flags: `--label region=eu`, fails: "--replica-label replica"},
		{series: one, thanos: map[string]string{"replica": "a"}, flags: `--label replica=a`, saved: `{x, instance="h", replica="a"}`},
		{series: one, thanos: map[string]string{"__org_id__": "shop"}, fails: "--label __org_id__="},
		{series: one, thanos: map[string]string{"__org_id__": "shop"}, flags: `--label __org_id__=`, saved: `{x, instance="h"}`},
	} {
		cluster := shardtest.New(t, "instance")
		err := runImport(t, cluster, writeBlock(t, c.thanos, c.series...), strings.Fields(c.flags)...)
		saved := strings.ReplaceAll(strings.Join(slices.Sorted(maps.Keys(cluster.Saved())), " "), `__name__="x"`, "x")
		if saved != c.saved || (err == nil) != (c.fails == "") || !strings.Contains(fmt.Sprint(err), c.fails) {
			t.Errorf("%+v: it has saved %s, with the error %v", c, saved, err)
		}
	}
}
