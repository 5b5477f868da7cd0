package e2e_test

import (
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/tools/harness"
)

func TestAFloodOfNewSeriesStopsShortOfTheMemoryFlag(t *testing.T) {
	t.Parallel()
	const limitMiB, labelBytes, each = 512, 8 << 10, 100
	c := harness.Up(t, "--nodes", "1", "--shards", "2", "--memory", fmt.Sprint(limitMiB, "MiB"))
	known := func(v float64) error {
		return harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: labels.FromStrings("__name__", "known", "instance", "a"), T: time.Now().UnixMilli(), V: v})
	}
	harness.Eventually(t, func() error { return known(1) })

	var refused error
	pace := time.Tick(50 * time.Millisecond) // 16 MB of new labels a second. A shard hears of pressure once a second.
	for push := 0; refused == nil || !strings.Contains(refused.Error(), "HTTP 400"); push++ {
		if push*each*labelBytes > 2*limitMiB<<20 {
			t.Fatalf("twice the limit has been pushed in labels alone; the last reply was %v", refused)
		}
		samples := make([]harness.Sample, each)
		for i := range samples {
			id := fmt.Sprint(push, "-", i, strings.Repeat("x", labelBytes))
			samples[i] = harness.Sample{Labels: labels.FromStrings("__name__", "flood", "id", id, "instance", fmt.Sprint("b", push%50)), T: time.Now().UnixMilli()}
		}
		<-pace
		refused = harness.Write(t.Context(), c.Push[0], samples...)
	}
	harness.Must(t, lacks(refused.Error(), "memory is full", "--memory"))
	harness.Eventually(t, func() error {
		status, _ := c.Vouch("status")
		return lacks(status, "Warning: the memory of server-0 is full", "Samples of these producers were refused")
	})

	harness.Eventually(t, func() error {
		harness.Must(t, known(2))
		return lacks(askRaw(t, c.Query[0], "query", "query", "known"), `"2"]`)
	})
	harness.Must(t, lacks(refused.Error(), `{__name__="flood"} has grown most`))
	harness.Eventually(t, func() error {
		err := writeNew(t, c, "other")
		if err != nil && strings.Contains(err.Error(), "HTTP 400") {
			t.Fatalf("one flood keeps another's new series out: %v", err)
		}
		return err
	})
	info, _ := debug.ReadBuildInfo()
	if slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return // The detector takes memory of its own, so CI runs this test once more without it.
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Process("server-0").Pid))
	if err != nil {
		harness.Skip(t, "the server's peak is unknown: %v", err)
	}
	var peakKiB int
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	if _, err := fmt.Sscan(peak, &peakKiB); err != nil || peakKiB>>10 > limitMiB {
		t.Errorf("the server took %d MiB", peakKiB>>10)
	}
	t.Logf("the peak was %d MiB", peakKiB>>10)

	harness.Eventually(t, func() error {
		reply, err := harness.Do(t.Context(), "POST", c.Query[0]+"/api/v1/admin/tsdb/delete_series?match[]=flood", nil)
		if err == nil && reply.StatusCode != 204 {
			err = fmt.Errorf("the deletion got %+v", reply)
		}
		return err
	})
	harness.Eventually(t, func() error { return writeNew(t, c, "flood") })
}

func writeNew(t *testing.T, c *harness.Cluster, metric string) error {
	return harness.Write(t.Context(), c.Push[0], harness.Sample{Labels: labels.FromStrings("__name__", metric, "instance", "new"), T: time.Now().UnixMilli()})
}
