package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/team"
	"vouch/internal/wire/access"
)

func certsCommand() *cobra.Command {
	var dir string
	var asJSON bool
	var servers, gateways, hosts, teams, renew, revoke []string
	life := access.DefaultLife
	cmd := &cobra.Command{
		Use: "certs --dir DIR", GroupID: "run", Args: arguments(0, 0),
		Short: "Make a cluster's certificates and tokens",
		Long: `Certs makes a folder under DIR for each holder, to be copied to it and named in --credentials. The
first run also makes the authority, and the tokens for reading, writing and administration. Folders
that exist are kept, unless --renew names them: run it again to add holders. A node that is running
takes up within a second whatever is copied into its folder.
No node needs DIR/authority. Whoever has it can make any credential, so keep it safe.`,
		Example: `  vouch certs --dir certs --servers a=10.0.0.1,b=10.0.0.2,c=10.0.0.3 --gateways edge=push.example.com
  vouch certs --dir certs --hosts host-17,host-18
  vouch certs --dir certs --renew 'servers/*,gateways/*' --valid-for 90d
  vouch certs --dir certs --revoke certs/read/token --renew read`,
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
			for _, name := range teams {
				if err := team.CheckName(name); err != nil {
					return err
				}
				holders = append(holders, access.ForTeam(name, access.Read), access.ForTeam(name, access.Write), access.ForTeam(name, access.Admin))
			}
			made, err := changeCredentials(dir, life, revoke, renew, append(members, holders...))
			if asJSON {
				return errors.Join(err, printJSON(cmd, append([]string{}, made...)))
			}
			for _, folder := range made {
				fmt.Fprintln(cmd.OutOrStdout(), "Made", folder)
			}
			if len(made) == 0 && err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "Nothing was missing. Give --renew to replace a holder's credentials.")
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
	f.StringSliceVar(&teams, "teams", nil, "`names` of teams, each to get a read, a write and an admin token for its own series and rules")
	f.StringSliceVar(&renew, "renew", nil, "holders to give new credentials, as `patterns` of their folders, such as read or hosts/*")
	f.StringSliceVar(&revoke, "revoke", nil, "`files` with a token each, to be listed as revoked in every server's and gateway's folder")
	durationVar(f, &life, "valid-for", "how long the new certificates and tokens last")
	// JSON is for scripts, and off because people read the output more often. Nothing was measured, and the journal has no entry on it.
	f.BoolVar(&asJSON, "json", false, "print the folders that were made as JSON")
	cmd.MarkFlagRequired("dir")
	return cmd
}

// changeCredentials revokes first, so that a token can be revoked and replaced at once.
func changeCredentials(dir string, life time.Duration, revoke, renew []string, holders []access.Holder) (made []string, _ error) {
	authority, err := access.OpenAuthority(dir)
	if err != nil {
		return nil, err
	}
	authority.Life = life
	var lists []string
	for _, file := range revoke {
		token, err := os.ReadFile(file)
		if err == nil {
			lists, err = authority.Revoke(string(token))
		}
		if err != nil {
			return lists, fmt.Errorf("cannot revoke %s: %w", file, err)
		}
	}
	made = lists
	for _, pattern := range renew {
		renewed, err := authority.Renew(pattern, holders...)
		made = append(made, renewed...)
		if err != nil {
			return made, err
		}
	}
	issued, err := authority.Issue(holders...)
	return append(made, issued...), err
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
