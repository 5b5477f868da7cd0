package uplink

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

// An address can come to belong to another cluster, which would acknowledge samples that ours then lacks. So a collector
// names its cluster in every request, and a server of any other refuses that. It takes a roll call of all the servers that it knows
// when it has yet to choose, and when it finds only others. It moves to a cluster that has taken the place of its own.

const clusterPath = "/internal/v1/cluster"

// askedAtOnce is how many seeds a new collector may ask together. If each of a new fleet's asked them all, every server would
// have a handshake and a connection for every host. See journal/decisions/ingest/a-new-fleets-first-calls.md.
const askedAtOnce = 3

var errUnchosen = errors.New("the servers have yet to say which cluster they are of")

// A home is what a collector keeps of its cluster from one run to the next.
type home struct {
	Cluster string
	Members []string
	Seeds   []string // in order. Others are an operator's word that the choice is to be made again
}

// An allegiance is a collector's to one cluster.
type allegiance struct {
	file string // or "" if it is not kept

	mu sync.Mutex // guards the rest
	home
	obstacle error             // why nothing can be sent, or nil
	foreign  map[string]bool   // the servers whose last reply was that of another cluster
	said     map[string]string // while no cluster is chosen, the last that each server has named
}

func newAllegiance(seeds []string) *allegiance {
	a := &allegiance{home: home{Seeds: slices.Sorted(slices.Values(seeds))}, foreign: map[string]bool{}, said: map[string]string{}}
	if len(seeds) > 1 {
		a.obstacle = errUnchosen
	}
	return a
}

// Remember has the uplink keep its cluster in a file, and go by what an earlier run has left there. It must come before Run.
func (u *Uplink) Remember(file string) {
	a := u.allegiance
	a.file = file
	content, _ := os.ReadFile(file) // Without it, the choice is made again.
	sum, text, _ := strings.Cut(string(content), " ")
	var was home
	if sum == checksum([]byte(text)) && json.Unmarshal([]byte(text), &was) == nil && slices.Equal(was.Seeds, a.Seeds) {
		a.home, a.obstacle = was, nil
	}
}

func checksum(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }

// Cluster returns the name of the collector's cluster, or "" until it has one. The error says that its servers are of several.
func (u *Uplink) Cluster() (name string, conflict error) {
	name, obstacle := u.allegiance.get()
	if errors.Is(obstacle, errUnchosen) {
		return name, nil
	}
	return name, obstacle
}

func (a *allegiance) get() (cluster string, obstacle error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.Cluster, a.obstacle
}

func (a *allegiance) inDoubt() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.foreign) > 0
}

// A foreignError is the reply of a server of another cluster.
type foreignError struct{ cluster string }

func (e foreignError) Error() string { return "it is of another cluster, " + e.cluster }

// clusterOf returns "" for a server that is starting, or is of version 0.2. A reply has the header only if its request had.
func clusterOf(header http.Header, path string, reply []byte) string {
	if cluster := header.Get(batch.ClusterHeader); cluster != "" || path != clusterPath {
		return cluster
	}
	var described struct{ History string }
	_ = json.Unmarshal(reply, &described) // Its reader will complain.
	cluster, _, _ := strings.Cut(described.History, "/")
	return cluster
}

// hearCluster returns an error if nothing in a server's reply is to be believed.
func (u *Uplink) hearCluster(url, cluster string) error {
	a := u.allegiance
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.Cluster == "" && a.obstacle == nil {
		a.Cluster = cluster
	}
	switch {
	case cluster == "":
	case cluster == a.Cluster:
		delete(a.foreign, url)
	case a.Cluster != "" && !a.foreign[url]:
		u.logger.Error("a server is of another cluster, and is sent nothing; take it out of --servers, or give its address back", "server", url, "its", cluster, "ours", a.Cluster)
		fallthrough
	default:
		a.foreign[url] = true
		return foreignError{cluster}
	}
	return nil
}

// keepMembers takes those that a server of the collector's own cluster has named.
func (u *Uplink) keepMembers(members []string) {
	a := u.allegiance
	a.mu.Lock()
	defer a.mu.Unlock()
	members = slices.Sorted(slices.Values(trimmed(members)))
	if slices.Equal(members, a.Members) {
		return
	}
	a.Members = members
	if a.file == "" {
		return
	}
	text, err := json.Marshal(a.home)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(a.file), 0o755), os.WriteFile(a.file+".new", fmt.Appendf(nil, "%s %s", checksum(text), text), 0o600)); err == nil {
		err = os.Rename(a.file+".new", a.file)
	}
	if err != nil {
		u.logger.Warn("cannot remember the cluster; check that --dir is writable and has room", "err", err)
	}
}

// callRoll asks every known server which cluster it is of, and then chooses. It reports whether it has found the collector's.
// A new collector with many seeds asks one after another until one answers, and the rest only if that one does not speak for them.
func (r *route) callRoll(ctx context.Context) bool {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	a := r.allegiance
	a.mu.Lock()
	urls := slices.Compact(slices.Sorted(slices.Values(slices.Concat(trimmed(a.Seeds), a.Members))))
	inTurn := a.Cluster == "" && len(a.said) == 0 && len(urls) > askedAtOnce
	a.mu.Unlock()
	anyAnswer := make(chan struct{})
	replies := make(chan attempt, len(urls))
	for place, url := range shuffledAfter(r.servers.own().url, urls) {
		wg.Go(func() {
			if inTurn {
				pause.Until(ctx, anyAnswer, time.Duration(place)*silentAfter)
			}
			s := &server{url: url}
			reply, err := r.call(ctx, s, clusterPath, nil)
			replies <- attempt{server: s, reply: reply, err: err}
		})
	}
	clusters := map[string]string{} // by URL, of those that have answered
	for range urls {
		one := <-replies
		if other, ok := errors.AsType[foreignError](one.err); ok {
			clusters[one.server.url] = other.cluster
		} else if one.err != nil {
			continue
		} else if clusters[one.server.url] = clusterOf(nil, clusterPath, one.reply); clusters[one.server.url] != "" {
			_ = r.learn(ctx, one.reply) // It is ours, and names the rest, whether or not it is serving.
		}
		if len(clusters) > 1 {
			continue
		} else if inTurn && clusters[one.server.url] != "" && speaksFor(one.reply, urls) {
			break
		}
		close(anyAnswer)
		defer time.AfterFunc(silentAfter, cancel).Stop() // Some seeds are always down.
	}
	return r.choose(clusters)
}

// shuffledAfter lists some URLs from one of them, if it is there, and then in a new order each time.
func shuffledAfter(first string, urls []string) []string {
	urls = slices.Clone(urls)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	if i := slices.Index(urls, first); i > 0 {
		urls[0], urls[i] = urls[i], urls[0]
	}
	return urls
}

// speaksFor reports whether a description is that of a working cluster which has all of some URLs as its members.
// Another cluster may have got one of those addresses since, but is then the stranger.
func speaksFor(description []byte, urls []string) bool {
	var cluster struct {
		Serving bool
		Servers []string
	}
	return json.Unmarshal(description, &cluster) == nil && cluster.Serving && hasAll(trimmed(cluster.Servers), urls)
}

func (u *Uplink) choose(clusters map[string]string) (found bool) {
	a := u.allegiance
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.Cluster == "" && len(clusters) > 0 { // A server that falls silent, or is starting, settles no disagreement.
		for url, cluster := range clusters {
			a.said[url] = cmp.Or(cluster, a.said[url])
		}
		clusters = a.said
	}
	servers := map[string][]string{}
	replaced := 0
	for _, url := range slices.Sorted(maps.Keys(clusters)) {
		if cluster := clusters[url]; cluster != "" {
			servers[cluster] = append(servers[cluster], url)
		}
		if clusters[url] != "" && slices.Contains(a.Members, url) {
			replaced++
		}
	}
	var obstacle error
	switch names := slices.Collect(maps.Keys(servers)); {
	case len(clusters) == 0, a.Cluster != "" && len(names) == 0:
		return false
	case servers[a.Cluster] != nil, len(names) == 0: // In the latter case all are starting, and the first that names its cluster decides.
	case len(names) > 1:
		obstacle = fmt.Errorf("the servers are of different clusters, %v; leave only those of one in --servers", servers)
	case len(a.Members) > 0 && 2*replaced <= len(a.Members):
		obstacle = fmt.Errorf("no server of this collector's cluster answers at %v, and those that do are of another, %v; if that is to "+
			"take its place, restart the collector with other --servers, or without the file \"cluster\" in its --dir", a.Members, servers)
	default:
		if a.Cluster != "" {
			u.logger.Warn("the cluster has been founded anew at its servers' addresses; sending to the new one; nothing needs doing if that was meant", "was", a.Cluster, "is", names[0])
		}
		a.Cluster = names[0]
		a.Members = nil
		clear(a.foreign)
	}
	if obstacle != nil && (a.obstacle == nil || a.obstacle.Error() != obstacle.Error()) {
		u.logger.Error("sending nothing, since it could go to the wrong cluster; see --servers", "why", obstacle)
	}
	a.obstacle = obstacle
	return obstacle == nil
}
