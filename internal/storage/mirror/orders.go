package mirror

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/codec"
)

// Queries order repairs from the shards' writers. All of a server's orders for one writer travel together:
//
//	request  for each shard: index, position, views...
//	reply    for each shard: the position of the repair or 0, the last revision before it

const (
	// gatherFor lets the panels of a dashboard share an order.
	gatherFor = 5 * time.Millisecond
	orderWait = 10 * time.Second
)

// An Orderer sends orders for repairs. It is safe for concurrent use.
type Orderer struct {
	// Writers names the servers that may be a shard's writer, the likeliest first.
	Writers func(shard int) []string
	// Exchange has a server, which may be this one, call FillOrders.
	Exchange func(ctx context.Context, server string, request []byte) ([]byte, error)

	mu       sync.Mutex
	gathered map[int]*order // by shard
}

type order struct {
	shard.Place
	views   map[plan.ID]bool
	writers []string // that are yet to be tried
	repair  shard.Repair
	done    chan struct{}
}

// Order asks for some views to be repaired, as of a place or later. It does not wait.
func (o *Orderer) Order(place shard.Place, views []plan.ID) *shard.Repair {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.gathered == nil {
		o.gathered = map[int]*order{}
		time.AfterFunc(gatherFor, o.sendGathered)
	}
	one := o.gathered[place.Shard]
	if one == nil {
		one = &order{Place: place, views: map[plan.ID]bool{}, done: make(chan struct{})}
		one.repair.Done = one.done
		o.gathered[place.Shard] = one
	}
	one.Position = max(one.Position, place.Position)
	for _, id := range views {
		one.views[id] = true
	}
	return &one.repair
}

func (o *Orderer) sendGathered() {
	o.mu.Lock()
	gathered := o.gathered
	o.gathered = nil
	o.mu.Unlock()
	var orders []*order
	for index, one := range gathered {
		one.writers = o.Writers(index)
		orders = append(orders, one)
	}
	o.send(orders)
}

// send gives each order to the next server that may be its writer, or ends it if there is none.
func (o *Orderer) send(orders []*order) {
	byWriter := map[string][]*order{}
	for _, one := range orders {
		if len(one.writers) == 0 {
			close(one.done)
			continue
		}
		byWriter[one.writers[0]] = append(byWriter[one.writers[0]], one)
		one.writers = one.writers[1:]
	}
	for writer, its := range byWriter {
		go func() { o.send(o.ask(writer, its)) }() // It ends within orderWait.
	}
}

// ask returns the orders that a server has not filled.
func (o *Orderer) ask(server string, orders []*order) (left []*order) {
	ctx, cancel := context.WithTimeout(context.Background(), orderWait)
	defer cancel()
	reply, err := o.Exchange(ctx, server, encodeOrders(orders))
	if err != nil {
		return orders
	}
	d := codec.NewDecoder(reply)
	for _, one := range orders {
		position, revision := d.Uvarint64(), d.Uvarint64()
		if position == 0 || d.Err() != nil {
			left = append(left, one)
			continue
		}
		one.repair.Position = position
		one.repair.LastRevision = revision
		close(one.done)
	}
	return left
}

func encodeOrders(orders []*order) []byte {
	var e encoding.Encbuf
	for _, one := range orders {
		e.PutUvarint(one.Shard)
		e.PutUvarint64(one.Position)
		e.PutUvarint(len(one.views))
		for id := range one.views {
			e.PutBytes(id[:])
		}
	}
	return e.Get()
}

// FillOrders returns the reply to a request, once the repairs are done. writing returns this server's
// replica of a shard, if that is the writer and has published a position or does in a moment.
func FillOrders(ctx context.Context, request []byte, writing func(shard.Place) *shard.Shard) ([]byte, error) {
	type placed struct {
		*slabs.Order
		with *shard.Shard
	}
	var orders []placed
	d := codec.NewDecoder(request)
	for d.Len() > 0 {
		place := shard.Place{Shard: d.Uvarint(), Position: d.Uvarint64()}
		var views []plan.ID
		for left := d.Count(); left > 0 && d.Err() == nil; left-- {
			var id plan.ID
			d.Fill(id[:])
			views = append(views, id)
		}
		if d.Err() != nil {
			return nil, d.Err()
		}
		one := placed{with: writing(place)}
		if one.with != nil {
			one.Order = one.with.Summaries().Order(views)
		}
		orders = append(orders, one)
	}
	var e encoding.Encbuf
	for _, one := range orders {
		var position, revision uint64
		if one.with != nil {
			select {
			case <-one.Done():
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			position = one.Position()
			revision = min(position, one.with.Roster().LastRevision())
		}
		e.PutUvarint64(position)
		e.PutUvarint64(revision)
	}
	return e.Get(), nil
}
