package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/collector/shardtest"
	"vouch/internal/wire/apiv1"
)

func savedSeries(cluster *shardtest.Cluster) string {
	return strings.Join(slices.Sorted(maps.Keys(cluster.Saved())), " ")
}

func TestAnImportFailsIfItLeavesOutWhatItWasNotAskedTo(t *testing.T) {
	ago := func(d time.Duration) string { return fmt.Sprint(time.Now().Add(-d).Unix()) }
	for _, c := range []struct {
		retention, flags, fails string
		saves                   bool
	}{
		{retention: "1d", saves: true},
		{retention: "95m", fails: "beyond the cluster's --retention", saves: true},
		{retention: "95m", flags: "--from " + ago(100*time.Minute), fails: "beyond the cluster's --retention", saves: true},
		{retention: "95m", flags: "--from " + ago(80*time.Minute), saves: true},
		{retention: "30m", fails: "beyond the cluster's --retention"},
		{retention: "1d", flags: "--match y", fails: "nothing to import"},
	} {
		cluster := shardtest.New(t, "instance")
		err := runImport(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/internal/v1/cluster" {
				fmt.Fprintf(w, `{"serving": true, "producer_label": "instance", "retention": %q}`, c.retention)
			} else {
				cluster.ServeHTTP(w, r)
			}
		}), writeBlock(t, nil, `x{instance="h"}`), strings.Fields(c.flags)...)
		if saved := savedSeries(cluster); (saved != "") != c.saves || (err == nil) != (c.fails == "") || !strings.Contains(fmt.Sprint(err), c.fails) {
			t.Errorf("%+v: it has saved %q, with the error %v", c, saved, err)
		}
	}
}

func TestAnImportBringsTheHistoryOfAlerts(t *testing.T) {
	cluster := shardtest.New(t, "instance")
	err := runImport(t, cluster, writeBlock(t, nil, `ALERTS{alertname="Full"}`))
	if saved := savedSeries(cluster); err != nil || saved != `{__name__="ALERTS", alertname="Full"}` {
		t.Errorf("it has saved %q, with the error %v", saved, err)
	}
}

func TestAFoldersBlocksThatAreMarkedForDeletionAreLeftOut(t *testing.T) {
	dir, replaced := writeBlock(t, nil, `x{zone="east"}`), writeBlock(t, nil, `x{zone="EAST"}`)
	blocks, _ := filepath.Glob(filepath.Join(replaced, "*", "meta.json"))
	if err := os.WriteFile(filepath.Join(filepath.Dir(blocks[0]), "deletion-mark.json"), []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	} else if err := os.CopyFS(dir, os.DirFS(replaced)); err != nil {
		t.Fatal(err)
	}
	cluster := shardtest.New(t, "instance")
	if err := runImport(t, cluster, replaced); !strings.Contains(fmt.Sprint(err), "marked for deletion") {
		t.Errorf("with no other block, the error is %v", err)
	}
	err := runImport(t, cluster, dir)
	if saved := savedSeries(cluster); err != nil || saved != `{__name__="x", zone="east"}` {
		t.Errorf("it has saved %q, with the error %v", saved, err)
	}
}

func TestAnImportAsksAboutALabelThatOnlyItsBlocksHave(t *testing.T) {
	cluster, dir := shardtest.New(t, "instance"), writeBlock(t, map[string]string{"tenant_id": "shop"}, `x{instance="h"}`)
	lacksAll := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != apiv1.ImportProbePath {
			cluster.ServeHTTP(w, r)
			return
		}
		var probe apiv1.ImportProbe
		_ = json.NewDecoder(r.Body).Decode(&probe)
		_ = json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": map[string]any{"lacked": probe.Optional}})
	})
	if err := runImport(t, lacksAll, dir); !strings.Contains(fmt.Sprint(err), "--label tenant_id=") || savedSeries(cluster) != "" {
		t.Errorf("it has saved %q, with the error %v", savedSeries(cluster), err)
	}
	if err := runImport(t, lacksAll, dir, "--label", "tenant_id="); err != nil || savedSeries(cluster) != `{__name__="x", instance="h"}` {
		t.Errorf("it has saved %q, with the error %v", savedSeries(cluster), err)
	}
}
