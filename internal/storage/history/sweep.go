package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"vouch/internal/roster/moved"
	"vouch/internal/storage/backup/place"
)

// A restored cluster lists the objects of the one that was backed up, which may carry on beside it. So clusters tell each other what
// they need through the bucket. All that descend from one founding share a folder, and each has a history of its own:
//
//	CLUSTER/days/HISTORY/shard-3/2027-01-08-POSITION-RANDOM.day
//	CLUSTER/lists/HISTORY/shard-3-SERVER.json     a List
//	CLUSTER/lists/HISTORY/shard-3-SERVER.spare    room for the next, in case the bucket is full
//	CLUSTER/unlisted/HISTORY.json                 since when that cluster's sweeps have found each object in no list

// A Lineage names a cluster, and the history of its log.
type Lineage struct{ Cluster, History string }

var objectName = regexp.MustCompile(`^([^/]+)/shard-(\d+)/[-\d]{10,}-(\d+)-[0-9a-f]+\.day(\.part)?$`)

// NameOf returns a new name for the object of a shard's move.
func (l Lineage) NameOf(shard int, m *moved.Move) string {
	return fmt.Sprintf("%s/days/%s/shard-%d/%s-%d-%08x.day", l.Cluster, l.History, shard, m.Date, m.Begun, rand.Uint32())
}

// A List is what one replica says that its shard needs. It may be out of date, since that only ever keeps more: an object
// that was begun by Position, and is neither listed nor moving, can never be listed again.
type List struct {
	Shard, Shards int
	Position      uint64
	Moving        uint64 // the position at which the move under way was begun, or 0
	Objects       []string
	Written       time.Time
	Grace         time.Duration // that its server was given
}

// ListOf takes a state that is no older than the position.
func ListOf(o Owner, position uint64, state moved.State) List {
	l := List{Shard: o.Index, Shards: o.Shards, Position: position, Moving: state.Move.ID()}
	for i := 0; state.Days != nil && i < len(state.Days.List); i++ {
		l.Objects = append(l.Objects, state.Days.List[i].Name)
	}
	return l
}

// SaveList replaces a server's earlier list of that shard.
func (b *Bucket) SaveList(ctx context.Context, l Lineage, server string, list List) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*b.cfg.Timeout, errSilent)
	defer cancel()
	_, err := chore(ctx, b, func(at place.Place) (any, error) {
		return nil, putList(at.At(l.Cluster), fmt.Sprintf("lists/%s/shard-%d-%s", l.History, list.Shard, url.PathEscape(server)), list)
	})
	return err
}

// putList works in a full bucket too, in which no object could go otherwise. The old list stays until the new one is whole.
func putList(at place.Place, name string, list List) error {
	err := putJSON(at, name+".json", list)
	if err != nil && at.Remove(name+".spare") == nil {
		err = putJSON(at, name+".json", list)
	}
	// A list that has grown by a few days must fit in its place. If there is no room for it now, the next list tries again.
	_ = putJSON(at, name+".spare", []any{list, strings.Repeat(" ", 1024)})
	return err
}

func putJSON(at place.Place, name string, v any) error {
	return at.Put(name, func(w io.Writer) error { return json.NewEncoder(w).Encode(v) })
}

// needs are what all the lists say.
type needs struct {
	furthest map[string]map[int]*List // by history and shard
	listedBy map[string]string        // a history, by object; the sweeper's own if that is among them
	grace    time.Duration            // the longest
}

// readNeeds fails unless each history that has any list has one for every shard.
func readNeeds(at place.Place, own string, now time.Time) (*needs, error) {
	files, err := at.At("lists").List()
	if err != nil {
		return nil, err
	}
	n := &needs{furthest: map[string]map[int]*List{own: {}}, listedBy: map[string]string{}}
	all := map[*List]string{}
	for name := range files {
		if !strings.HasSuffix(name, ".json") { // It is being written.
			continue
		}
		history, l := path.Dir(name), new(List)
		text, err := readAll(at, "lists/"+name)
		if err = errors.Join(err, json.Unmarshal(text, l)); err != nil {
			return nil, fmt.Errorf("cannot read %s: %w", at.At("lists/"+name), err)
		}
		if n.furthest[history] == nil {
			n.furthest[history] = map[int]*List{}
		}
		if known := n.furthest[history][l.Shard]; known == nil || known.Position < l.Position {
			n.furthest[history][l.Shard] = l
		}
		all[l] = history
	}
	for l, history := range all {
		if len(n.furthest[history]) < l.Shards {
			return nil, fmt.Errorf("%s has lists of only %d shards of %d", at.At("lists/"+history), len(n.furthest[history]), l.Shards)
		} else if l == n.furthest[history][l.Shard] || now.Sub(l.Written) < l.Grace { // An older one is that of a server which has left.
			n.add(l, history, own)
		}
	}
	if len(n.furthest[own]) == 0 {
		return nil, errors.New("this cluster has saved no list yet")
	}
	return n, nil
}

func (n *needs) add(l *List, history, own string) {
	n.grace = max(n.grace, l.Grace)
	for _, name := range l.Objects {
		if n.listedBy[name] != own {
			n.listedBy[name] = history
		}
	}
}

// mayYetList takes a name within the folder of days. One that Vouch has not written is nobody's to delete.
func (n *needs) mayYetList(name string) bool {
	parts := objectName.FindStringSubmatch(name)
	if parts == nil {
		return true
	}
	shard, _ := strconv.Atoi(parts[2])
	begun, _ := strconv.ParseUint(parts[3], 10, 64)
	l := n.furthest[parts[1]][shard] // It is nil if an operator has deleted that history's lists.
	return l != nil && (begun > l.Position || begun == l.Moving)
}

// Swept is what a sweep has found.
type Swept struct {
	Deleted     int
	OthersBytes int64 // of the objects that only other histories list
}

// Sweep deletes the objects that no list has had for the longest grace that any asks for. leapt is by how much the clock may be ahead.
// current has the days that this cluster's shards list now. If anything cannot be read, it deletes nothing.
func (b *Bucket) Sweep(ctx context.Context, l Lineage, current []*moved.Days, now time.Time, leapt time.Duration) (Swept, error) {
	const timeouts = 120
	ctx, cancel := context.WithTimeoutCause(ctx, timeouts*b.cfg.Timeout, errSilent)
	defer cancel()
	return chore(ctx, b, func(at place.Place) (Swept, error) { return b.sweep(ctx, at.At(l.Cluster), l, current, now, leapt) })
}

// An unsavedRecord stands for the one in the bucket, for as long as nobody replaces that.
type unsavedRecord struct {
	replaces string
	unlisted map[string]time.Time
}

func (b *Bucket) sweep(ctx context.Context, at place.Place, l Lineage, current []*moved.Days, now time.Time, leapt time.Duration) (swept Swept, _ error) {
	objects, err := at.At("days").List() // This comes first, since a server saves a list before its first object.
	if err != nil {
		return swept, err
	}
	n, err := readNeeds(at, l.History, now)
	if err != nil {
		return swept, err
	}
	for _, days := range current {
		n.add(new(ListOf(Owner{}, 0, moved.State{Days: days})), l.History, l.History)
	}
	record := "unlisted/" + l.History + ".json"
	var before map[string]time.Time
	text, err := readAll(at, record)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return swept, err
	} else if unsaved := b.unsaved.Swap(nil); unsaved != nil && unsaved.replaces == string(text) {
		before = unsaved.unlisted
	} else if json.Unmarshal(text, &before) != nil {
		before = nil // Every object's grace begins again.
	}
	unlisted := map[string]time.Time{}
	for name, bytes := range objects {
		if by := n.listedBy[l.Cluster+"/days/"+name]; by != "" && by != l.History {
			swept.OthersBytes += bytes
		} else if by == "" && !n.mayYetList(name) {
			unlisted[name] = now
		}
	}
	for name, since := range before {
		if _, still := unlisted[name]; still {
			unlisted[name] = since
		}
	}
	unrecorded := putJSON(at, record, unlisted)
	if unrecorded != nil { // If the bucket is full, only going on makes room.
		b.unsaved.Store(&unsavedRecord{string(text), unlisted})
	}
	for name, since := range unlisted {
		if now.Sub(since)-leapt < n.grace || since.Equal(now) {
			continue
		} else if ctx.Err() != nil { // After a hang, what it has read is out of date.
			return swept, ctx.Err()
		} else if err := at.Remove("days/" + name); err != nil {
			return swept, err
		}
		swept.Deleted++
	}
	return swept, unrecorded
}
