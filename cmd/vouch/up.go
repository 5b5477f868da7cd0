package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"vouch/internal/cli/client"
	"vouch/internal/cli/cluster"
	"vouch/internal/cli/demo"
	"vouch/internal/cli/render"
	"vouch/internal/server"
	"vouch/internal/storage/backup/place"
	"vouch/internal/wire/access"
)

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "up --dir DIR", GroupID: "run", Args: arguments(0, 0),
		Short: "Run a whole cluster on this machine",
		Long: `Up runs every node as its own process, with its own ports, folder and log under DIR, and writes
DIR/cluster.json once they answer. A process that dies is reported, not restarted. Ctrl-C stops
them all, and up on the same DIR resumes with its data.`,
		Example: `  vouch up --dir data --hosts 20
  vouch up --dir data --secure
  vouch up --dir data --nodes 1 --port 19090 --retention 2d`,
	}
	var cfg cluster.Config
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.Dir, "dir", "", "`folder` for the cluster's data and logs (required)")
	f.IntVar(&cfg.Nodes, "nodes", 3, "servers; an existing DIR keeps its number")
	f.IntVar(&cfg.Zones, "zones", 1, "zones to divide the servers among, in their order; an existing DIR keeps its number unless this is given")
	f.IntVar(&cfg.Gateways, "gateways", 1, "collectors that take remote write and OTLP")
	f.IntVar(&cfg.Hosts, "hosts", 0, "simulated hosts of Tallowmere Logistics")
	f.IntVar(&cfg.Port, "port", 9090, "the first server's; gateways count from 100 above, and the log from 200 above")
	// This keeps out the machine's other users, and tries a cluster as it would run in earnest. It is off because up listens only on
	// loopback, and a first try should need no token. Turn it on for a shared machine. A token costs 0.52 µs a request, and the cost of
	// TLS was not measured: journal/decisions/access/access.md.
	f.BoolVar(&cfg.Secure, "secure", false, "use TLS and tokens everywhere, made under DIR/credentials; an existing DIR stays secure")
	restore := f.String("restore", "", restoreUsage)
	browse := f.Bool("browser", true, "with --hosts, open the dashboard in a browser, if this is a terminal on a desktop")
	cmd.MarkFlagRequired("dir")
	settings := server.Defaults()
	passedOn := tuningFlags(&settings)
	f.AddFlagSet(passedOn)

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Binary, err = os.Executable(); err != nil {
			return err
		}
		if err := errors.Join(settings.Check(), settings.Alerting.Check(), settings.Alerting.CheckFiles()); err != nil {
			return err
		}
		if n := cluster.Nodes(cfg.Dir); n > 0 && !f.Changed("nodes") {
			cfg.Nodes = n
		}
		if n := cluster.Zones(cfg.Dir); n > 0 && !f.Changed("zones") {
			cfg.Zones = n
		}
		if !f.Changed("secure") {
			cfg.Secure = cluster.IsSecure(cfg.Dir)
		}
		for _, flag := range given(passedOn) {
			cfg.ServerArgs = append(cfg.ServerArgs, "--"+flag)
		}
		if place.IsURL(*restore) {
			cfg.ServerArgs = append(cfg.ServerArgs, "--restore", *restore)
		} else if *restore != "" {
			folder, err := filepath.Abs(*restore)
			if err != nil {
				return err
			}
			cfg.ServerArgs = append(cfg.ServerArgs, "--restore", folder)
		}
		return up(cmd, cfg, *browse && atDesktop())
	}
	return cmd
}

func up(cmd *cobra.Command, cfg cluster.Config, browse bool) error {
	ctx := cmd.Context()
	out := cmd.OutOrStdout()
	log := new(logging).logger(cmd)
	fmt.Fprintf(out, "Starting %s, %s and %s in %s.\n",
		render.Count(cfg.Nodes, "server"), render.Count(cfg.Gateways, "gateway"), render.Count(cfg.Hosts, "simulated host"), cfg.Dir)
	c, err := cluster.Start(ctx, cfg, log)
	if err != nil {
		return unlessStopped(ctx, err)
	}
	defer c.Stop()
	admin, err := access.Load(c.FolderOf(access.ForRole(access.Admin)))
	if err != nil {
		return err
	}
	first := client.New(c.Query[0], admin)
	status, err := first.Status(ctx)
	if err != nil {
		return unlessStopped(ctx, err)
	}
	var serveDemo func(context.Context) error
	if cfg.Hosts > 0 {
		if serveDemo, err = demo.Listen(c.Manifest); err != nil {
			return fmt.Errorf("cannot serve the dashboard: %w", err)
		}
	}
	if err := c.Announce(); err != nil {
		return err
	}
	welcome(out, c.Manifest, status.Replicas)

	var touring sync.WaitGroup
	defer touring.Wait()
	if cfg.Hosts > 0 {
		touring.Go(func() {
			if err := serveDemo(ctx); err != nil {
				cmd.PrintErrln("vouch: cannot serve the dashboard:", err)
			}
		})
		if browse {
			touring.Go(func() { openBrowser(ctx, c.Demo) })
		}
		touring.Go(func() {
			if err := unlessStopped(ctx, tour(ctx, out, first, cfg.Hosts)); err != nil {
				cmd.PrintErrln("vouch: cannot show a first answer:", err)
			}
		})
	}
	c.Watch(ctx)
	fmt.Fprintln(out, "Stopping.")
	return nil
}

func welcome(out io.Writer, m cluster.Manifest, copies int) {
	fmt.Fprintln(out)
	if m.Demo != "" {
		fmt.Fprintf(out, "  open   %s (Tallowmere's live dashboard, where you can break things)\n", m.Demo)
	}
	fmt.Fprintf(out, "  query  %s (the API, and the web page)\n", strings.Join(m.Query, "  "))
	for _, url := range m.Push {
		fmt.Fprintf(out, "  push   %s/api/v1/write (remote write)  %s/v1/metrics (OTLP)\n", url, url)
	}
	if m.Credentials != "" {
		fmt.Fprintf(out, "\nThe tokens for read, write and admin are under %s. For the command line:\n  export VOUCH_CREDENTIALS=%s\n",
			m.Credentials, m.FolderOf(access.ForRole(access.Admin)))
	}
	fmt.Fprintf(out, "\n%s\nThe cluster is ready. Ctrl-C stops it.\n", render.Replicas(copies))
}

// unlessStopped drops an error that only comes of being asked to stop.
func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}
