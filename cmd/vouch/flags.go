package main

import (
	"cmp"
	"encoding/json"
	"io"
	"os"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vouch/internal/client"
)

const defaultServer = "http://127.0.0.1:9090"

// durationVar defines a flag in Prometheus's units, which include days, with *d as its default.
func durationVar(f *pflag.FlagSet, d *time.Duration, name, usage string) {
	f.Var((*model.Duration)(d), name, usage)
}

// remote is the flags of every command that asks a cluster.
type remote struct {
	client.Client
	json bool
}

func newRemote(cmd *cobra.Command) *remote {
	r := &remote{}
	cmd.GroupID = "ask"
	cmd.PersistentFlags().StringVar(&r.URL, "server", cmp.Or(os.Getenv("VOUCH_SERVER"), defaultServer), "`URL` of any server; also $VOUCH_SERVER")
	cmd.PersistentFlags().BoolVar(&r.json, "json", false, "print JSON")
	return r
}

// show prints v as JSON or for a person, as the flags say.
func show[T any](cmd *cobra.Command, r *remote, v T, forPerson func(io.Writer, T)) error {
	if r.json {
		out := json.NewEncoder(cmd.OutOrStdout())
		out.SetIndent("", "  ")
		return out.Encode(v)
	}
	forPerson(cmd.OutOrStdout(), v)
	return nil
}
