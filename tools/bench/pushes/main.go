// Command pushes times each way of getting samples in, on three servers and a gateway with no queries. Several binaries run
// side by side, so that a busy machine slows them alike. It prints the CPU time of their processes for each sample.
//
//	pushes -ways tls,collectors old/vouch new/vouch
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/collector/pushtest"
)

var (
	chosen   = flag.String("ways", "queues,whole,version2,otlp,histograms,pairs,tls,collectors,import", "those to time, with commas")
	hosts    = flag.Int("hosts", 1000, "how many there are, with 225 series each")
	warmup   = flag.Duration("warmup", 24*time.Second, "for how long samples are sent first")
	duration = flag.Duration("duration", 30*time.Second, "for how long they are timed")
	port     = flag.Int("port", 19090, "the first of the 300 that the clusters use")
)

const interval = 6 * time.Second

// A way sends a cluster samples, and says what they cost.
type way func(context.Context, *target) (cost, error)

var ways = map[string]way{
	"queues":     sender{queues: 16, encode: pushtest.AsRemoteWrite1}.time,
	"whole":      sender{encode: pushtest.AsRemoteWrite1}.time,
	"version2":   sender{queues: 16, encode: pushtest.AsRemoteWrite2, proto: ";proto=io.prometheus.write.v2.Request"}.time,
	"otlp":       sender{encode: pushtest.AsOTLP, path: "/v1/metrics"}.time,
	"histograms": sender{queues: 16, encode: pushtest.AsRemoteWrite1, histograms: 22}.time,
	"pairs":      sender{queues: 16, encode: pushtest.AsRemoteWrite1, pair: true}.time,
	"tls":        sender{queues: 16, encode: pushtest.AsRemoteWrite1}.time,
	"collectors": timeCollectors,
	"import":     timeImport,
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	fmt.Println("| way | binary | samples a second | ns a sample: servers | gateway | collectors or importer | in all | mean ack, ms |\n| --- | --- | --- | --- | --- | --- | --- | --- |")
	for name := range strings.SplitSeq(*chosen, ",") {
		if ways[name] == nil || flag.NArg() == 0 {
			log.Fatal("usage: pushes [flags] BINARY...; see -h for the ways")
		}
		if err := compare(ctx, name, flag.Args()); err != nil {
			log.Fatal(name, ": ", err)
		}
	}
}

func compare(ctx context.Context, name string, binaries []string) error {
	costs := make([]cost, len(binaries))
	runs, ctx := errgroup.WithContext(ctx)
	for i, binary := range binaries {
		runs.Go(func() error {
			t := &target{binary: binary}
			defer t.stop()
			err := t.start(ctx, *port+10*i, name == "tls")
			if err == nil {
				costs[i], err = ways[name](ctx, t)
			}
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	for i, c := range costs {
		each := 1e9 / c.samples
		fmt.Printf("| %s | %s | %.0f | %.0f | %.0f | %.0f | %.0f | %d |\n", name, binaries[i], c.samples/c.took.Seconds(),
			c.servers*each, c.gateway*each, c.own*each, (c.servers+c.gateway+c.own)*each, c.ack.Milliseconds())
	}
	return nil
}
