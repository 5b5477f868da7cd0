package main

import (
	"cmp"
	"encoding/json"
	"io"
	"os"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vouch/internal/cli/client"
	"vouch/internal/wire/access"
)

const (
	defaultAddress = "127.0.0.1:9090"
	defaultServer  = "http://" + defaultAddress
)

// portFlags defines the flags that say how a node is reached.
func portFlags(f *pflag.FlagSet, port *access.Port) {
	f.Func("credentials", "this node's `folder` from vouch certs", func(dir string) (err error) {
		port.Credentials, err = access.Load(dir)
		return err
	})
	// An open port spares the work of handing out credentials. It saves 0.52 µs a request for the token, and what it saves in TLS was not
	// measured. It is off because whoever reaches the port is then its admin. Turn it on only if you trust all who can: journal/decisions/access/access.md.
	f.BoolVar(&port.Open, "open", false, "listen beyond loopback without credentials, for whoever can reach the port")
	f.StringSliceVar(&port.Hosts, "allowed-hosts", nil, "without credentials: public DNS `names` by which clients reach this node, such as vouch.example.com or *.example.com")
	// This lets a dashboard that runs in the browser call the API. Nothing was measured. It is off because such a page can read whatever its
	// visitor can reach. Turn it on for pages that you serve yourself: journal/decisions/queries/federation.md.
	f.Func("allowed-origins", "`origins` whose web pages may read the API (CORS), such as https://dash.example.com", func(list string) (err error) {
		for origin := range strings.SplitSeq(list, ",") {
			err = cmp.Or(err, port.AllowOrigin(strings.TrimSpace(origin)))
		}
		return err
	})
}

// durationVar defines a flag in Prometheus's units, which include days, with *d as its default.
func durationVar(f *pflag.FlagSet, d *time.Duration, name, usage string) {
	f.Var((*model.Duration)(d), name, usage)
}

// remote is the flags of every command that asks a cluster.
type remote struct {
	client.Client
	credentials *access.Credentials
	json        bool
	connect     func() error // once the flags are parsed
}

func newRemote(cmd *cobra.Command) *remote {
	r := &remote{}
	cmd.GroupID = "ask"
	f := cmd.PersistentFlags()
	server := f.String("server", cmp.Or(os.Getenv("VOUCH_SERVER"), defaultAddress), "`URL` of any server or gateway; also $VOUCH_SERVER")
	folder := f.String("credentials", os.Getenv("VOUCH_CREDENTIALS"), "the `folder` of a token from vouch certs; also $VOUCH_CREDENTIALS")
	// JSON is for scripts, and off because people read the output more often. Nothing was measured, and the journal has no entry on it.
	f.BoolVar(&r.json, "json", false, "print JSON")
	// This lets an administrator work where only a gateway can be reached. Nothing was measured. It is off because a gateway that has been
	// broken into could keep the token. Turn it on if your gateways are as safe as your servers: journal/decisions/access/access.md.
	trustsGateway := f.Bool("trust-gateway", false, "show even the cluster's admin token to a gateway")
	r.connect = func() error {
		credentials, err := access.Load(*folder)
		r.Client, r.credentials = client.New(*server, credentials), credentials
		if *trustsGateway {
			r.Client = client.TrustingGateways(*server, credentials)
		}
		return err
	}
	cmd.PersistentPreRunE = func(*cobra.Command, []string) error { return r.connect() }
	return r
}

// show prints v as JSON or for a person, as the flags say.
func show[T any](cmd *cobra.Command, r *remote, v T, forPerson func(io.Writer, T)) error {
	if r.json {
		return printJSON(cmd, v)
	}
	forPerson(cmd.OutOrStdout(), v)
	return nil
}

func printJSON(cmd *cobra.Command, v any) error {
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(v)
}
