package main

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/wire/access"
)

func certsCommand() *cobra.Command {
	var dir string
	var asJSON bool
	var servers, gateways, hosts []string
	cmd := &cobra.Command{
		Use: "certs --dir DIR", GroupID: "run", Args: arguments(0, 0),
		Short: "Make a cluster's certificates and tokens",
		Long: `Certs makes a folder under DIR for each holder, to be copied to it and named in --credentials. The
first run also makes the authority, and the tokens for reading, writing and administration. Folders
that exist are kept: run it again to add holders, and delete a folder first to replace it.
No node needs DIR/authority. Whoever has it can make any credential, so keep it safe.`,
		Example: `  vouch certs --dir certs --servers a=10.0.0.1,b=10.0.0.2,c=10.0.0.3 --gateways edge=push.example.com
  vouch certs --dir certs --hosts host-17,host-18`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			members, err := reachedAt(servers, access.ForServer)
			if err != nil {
				return err
			}
			holders, err := reachedAt(gateways, access.ForGateway)
			if err != nil {
				return err
			}
			for _, producer := range hosts {
				holders = append(holders, access.ForHost(producer))
			}
			made, err := access.Issue(dir, append(members, holders...)...)
			if asJSON {
				return errors.Join(err, printJSON(cmd, append([]string{}, made...)))
			}
			for _, folder := range made {
				fmt.Fprintln(cmd.OutOrStdout(), "Made", folder)
			}
			if len(made) == 0 && err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "Nothing was missing. Delete a holder's folder to have it made again.")
			}
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&dir, "dir", "", "`folder` for the authority and the holders' folders (required)")
	f.StringSliceVar(&servers, "servers", nil, "servers, as `name=host`, with the host of --members; repeat a name to give it more")
	f.StringSliceVar(&gateways, "gateways", nil, "gateways, as `name=host`, likewise")
	f.StringSliceVar(&hosts, "hosts", nil, "values of the producer label, each to get a token that writes only that `producer`, with or without a port")
	f.BoolVar(&asJSON, "json", false, "print the folders that were made as JSON")
	cmd.MarkFlagRequired("dir")
	return cmd
}

// reachedAt reads a list of name=host. It drops ports, so that the value of --members will do.
func reachedAt(list []string, holder func(string, ...string) access.Holder) (all []access.Holder, err error) {
	for _, text := range list {
		name, address, _ := strings.Cut(text, "=")
		if host, _, err := net.SplitHostPort(address); err == nil {
			address = host
		}
		if name == "" || address == "" {
			return nil, fmt.Errorf("%q is not like a=10.0.0.1 or a=vouch.example.com", text)
		}
		h := holder(name, address)
		if i := slices.IndexFunc(all, func(o access.Holder) bool { return o.Folder == h.Folder }); i >= 0 {
			all[i].Addresses = append(all[i].Addresses, address)
		} else {
			all = append(all, h)
		}
	}
	return all, nil
}
