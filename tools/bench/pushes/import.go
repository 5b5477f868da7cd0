package main

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"

	"vouch/internal/collector/pushtest"
)

// importedScrapes is an hour's. A tenth of the hosts have them.
const importedScrapes = int(time.Hour / interval)

func timeImport(ctx context.Context, t *target) (cost, error) {
	dir, imported := filepath.Join(t.dir, "prometheus"), max(1, *hosts/10)
	if err := writeBlock(ctx, dir, imported); err != nil {
		return cost{}, err
	}
	importer := exec.CommandContext(ctx, t.binary, "import", dir, "--server", t.Query[0], "--bookmark", dir+".json")
	var output []byte
	var err error
	c := t.during(func() { output, err = importer.CombinedOutput() })
	if err != nil {
		return c, fmt.Errorf("%w: %s", err, output)
	}
	c.own = (importer.ProcessState.UserTime() + importer.ProcessState.SystemTime()).Seconds()
	c.samples = float64(imported * importedScrapes * pushtest.SeriesOfHost)
	return c, t.expect(ctx, "sum(count_over_time(node_load1[3h]))", imported*importedScrapes)
}

func writeBlock(ctx context.Context, dir string, hosts int) error {
	block, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), dir, tsdb.DefaultBlockDuration)
	if err != nil {
		return err
	}
	defer block.Close()
	start := time.Now().Add(-2 * time.Hour).UnixMilli()
	var builder labels.ScratchBuilder
	for turn := range importedScrapes {
		appender := block.Appender(ctx)
		for host := range hosts {
			scrape := pushtest.Scrape{Host: host, Turn: turn, Time: start + int64(turn)*interval.Milliseconds()}
			for _, series := range scrape.Series() {
				if _, err := appender.Append(0, series.ToLabels(&builder, nil), scrape.Time, series.Samples[0].Value); err != nil {
					return err
				}
			}
		}
		if err := appender.Commit(); err != nil {
			return err
		}
	}
	_, err = block.Flush(ctx)
	return err
}
