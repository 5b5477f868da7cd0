// Command scale puts the whole fleet, or any part of it, on a cluster, and checks what comes back.
// Its commands run on as many machines as it takes; see README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"vouch/internal/wire/access"
	"vouch/tools/scale/api"
)

// A command defines its flags, and returns what to do once they are parsed.
type command struct {
	name, summary string
	define        func(*flag.FlagSet) func(context.Context) error
}

var commands = []command{
	{"prepare", "wait for the hosts' history, then declare the dashboards and load the rules", prepareCommand},
	{"hosts", "keep this machine's share of the hosts running, until interrupted", hostsCommand},
	{"crowd", "be all the hosts in one process, without scraping or a log", crowdCommand},
	{"watch", "take those hosts through a run's events, and then audit their samples", watchCommand},
	{"load", "refresh this machine's share of the dashboards during a run", loadCommand},
	{"meter", "measure the server on this machine during a run", meterCommand},
	{"report", "merge the records in some folders, check the answers, and print the report", reportCommand},
	{"host", "be the hosts with some indexes, as `hosts` has each of its processes do", hostCommand},
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "scale:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	usage := []string{"give one of these commands, and -h for its flags:"}
	for _, c := range commands {
		if len(args) > 0 && args[0] == c.name {
			flags := flag.NewFlagSet("scale "+c.name, flag.ExitOnError)
			do := c.define(flags)
			credentials := flags.String("credentials", "", "the whole `folder` that vouch certs made, if the cluster has TLS")
			flags.Parse(args[1:])
			if *credentials != "" {
				var err error
				if api.Credentials, err = access.Load(filepath.Join(*credentials, access.ForRole(access.Admin).Folder)); err != nil {
					return err
				}
			}
			return do(ctx)
		}
		usage = append(usage, fmt.Sprintf("  %-8s %s", c.name, c.summary))
	}
	return errors.New(strings.Join(usage, "\n"))
}
