package history

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"

	"vouch/internal/storage/backup/place"
)

// The bucket is not rolled back with the servers' volumes, so it can keep their word on how far the logs had come.
// A restored cluster was founded at another time, and does not meet the word of the one that was backed up.
//
//	CLUSTER/receipts/FOUNDED/SERVER.txt     one to a line

// A Founding names a cluster and the time of its beginning, which recoveries leave as it is.
type Founding struct {
	Cluster string
	At      int64
}

func (f Founding) folder() string { return fmt.Sprintf("%s/receipts/%d", f.Cluster, f.At) }

// SaveReceipts replaces a server's earlier ones.
func (b *Bucket) SaveReceipts(ctx context.Context, f Founding, server string, receipts []string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*b.cfg.Timeout, errSilent)
	defer cancel()
	_, err := chore(ctx, b, func(at place.Place) (any, error) {
		return nil, at.At(f.folder()).Put(url.PathEscape(server)+".txt", func(w io.Writer) error {
			_, err := fmt.Fprintln(w, strings.Join(receipts, "\n"))
			return err
		})
	})
	return err
}

// Receipts returns those of all servers, past and present.
func (b *Bucket) Receipts(ctx context.Context, f Founding) ([]string, error) {
	const timeouts = 12
	ctx, cancel := context.WithTimeoutCause(ctx, timeouts*b.cfg.Timeout, errSilent)
	defer cancel()
	return chore(ctx, b, func(at place.Place) (receipts []string, _ error) {
		at = at.At(f.folder())
		files, err := at.List()
		if err != nil {
			return nil, err
		}
		for name := range files {
			if !strings.HasSuffix(name, ".txt") { // It is being written.
				continue
			}
			text, err := readAll(at, name)
			if err != nil {
				return nil, err
			}
			receipts = append(receipts, strings.Fields(string(text))...)
		}
		return receipts, nil
	})
}
