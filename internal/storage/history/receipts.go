package history

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/url"
	"strings"

	"vouch/internal/storage/backup/place"
)

// The bucket is not rolled back with the servers' volumes, so it can keep their word on how far the logs had come.
// A restored cluster was founded at another time, and does not meet the word of the one that was backed up.
//
//	CLUSTER/receipts/FOUNDED/SERVER.txt     one to a line, after its checksum

// A Founding names a cluster and the time of its beginning, which recoveries leave as it is.
type Founding struct {
	Cluster string
	At      int64
}

func (f Founding) folder() string { return fmt.Sprintf("%s/receipts/%d", f.Cluster, f.At) }

func lineOf(receipt string) string {
	return fmt.Sprintf("%08x %s\n", crc32.Checksum([]byte(receipt), castagnoli), receipt)
}

// SaveReceipts replaces a server's earlier ones.
func (b *Bucket) SaveReceipts(ctx context.Context, f Founding, server string, receipts []string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*b.cfg.Timeout, errSilent)
	defer cancel()
	_, err := chore(ctx, b, func(at place.Place) (any, error) {
		return nil, at.At(f.folder()).Put(url.PathEscape(server)+".txt", func(w io.Writer) error {
			var text strings.Builder
			for _, receipt := range receipts {
				text.WriteString(lineOf(receipt))
			}
			_, err := io.WriteString(w, text.String())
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
			for line := range strings.Lines(string(text)) {
				_, receipt, _ := strings.Cut(strings.TrimSpace(line), " ")
				if line == lineOf(receipt) { // A damaged one could pass for another history's, and have sound time named as lost.
					receipts = append(receipts, receipt)
				}
			}
		}
		return receipts, nil
	})
}
