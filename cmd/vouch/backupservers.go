package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"vouch/internal/cli/client"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/apiv1"
)

// statusWait is after how long a server that has not given its status is taken for frozen.
const statusWait = 15 * time.Second

// backupServers are the server that a backup was given, and the members that its cluster last had.
type backupServers struct {
	given   client.Client
	cluster string
	urls    []string
}

// find returns the first server that is ready, or else the first that has started.
func (s *backupServers) find(ctx context.Context) (found client.Client, status apiv1.Status, failure error) {
	others := slices.DeleteFunc(slices.Clone(s.urls), func(url string) bool { return url == s.given.URL })
	for _, url := range append([]string{s.given.URL}, others...) {
		server := s.given
		server.URL = url
		its, err := s.ask(ctx, server)
		if err != nil {
			failure = cmp.Or(failure, err)
		} else if dispatch.OwnState(its) == apiv1.Ready {
			found, status = server, its
			break
		} else if status.History == "" {
			found, status = server, its
		}
	}
	if status.History == "" {
		return found, status, failure
	}
	s.cluster, s.urls = clusterOf(status), nil
	for _, member := range status.Servers {
		s.urls = append(s.urls, member.URL)
	}
	return found, status, nil
}

func (s *backupServers) ask(ctx context.Context, server client.Client) (apiv1.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	status, err := server.Status(ctx)
	switch {
	case err != nil:
	case status.History == "":
		err = fmt.Errorf("%s is still starting; retry shortly, or ask another server", status.Self)
	case server.URL != s.given.URL && clusterOf(status) != s.cluster:
		err = fmt.Errorf("%s now belongs to another cluster", server.URL)
	}
	return status, err
}

func clusterOf(status apiv1.Status) string {
	cluster, _, _ := strings.Cut(status.History, "/")
	return cluster
}
