package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"vouch/internal/storage/backup/place"
)

// claimFile says that no cluster has taken samples since the backup. It is written before the halt begins, and made void before
// that ends, or a restored cluster serves. It is apart from the manifest, so that a backup which is still being written cannot undo the voiding.
const claimFile = "final.json"

type claim struct {
	Halt string `json:"halt"`
	Void bool   `json:"void"`
}

func (c claim) put(at place.Place) error {
	return at.Put(claimFile, func(f io.Writer) error { return json.NewEncoder(f).Encode(c) })
}

func readClaim(at place.Place) (c claim, _ error) {
	text, err := readFile(at, claimFile)
	if err == nil {
		err = json.Unmarshal(text, &c)
	}
	return c, err
}

// Location is where the backup will be.
func (w *Writer) Location() string { return w.at.String() }

// ClaimFinal must precede the halt, and that every piece.
func (w *Writer) ClaimFinal(halt string) error { return claim{Halt: halt}.put(w.at) }

// IsFinal is false in case of doubt, since a restore then only names a loss that may not be one.
func (b *Backup) IsFinal() bool {
	c, err := readClaim(b.at)
	return err == nil && c.Halt != "" && !c.Void
}

// CheckSpendable fails if SpendClaim could not write. It leaves the claim alone, which another server may be voiding.
func (b *Backup) CheckSpendable() error {
	name := claimFile + "." + rand.Text()
	err := b.at.Put(name, func(io.Writer) error { return nil })
	if err == nil {
		_ = b.at.Remove(name) // An empty file does no harm.
	}
	return err
}

// SpendClaim makes an ordinary backup of a final one. Several servers may do that at once.
func (b *Backup) SpendClaim() error {
	c, err := readClaim(b.at)
	if err == nil && !c.Void {
		err = claim{Halt: c.Halt, Void: true}.put(b.at)
	}
	if errors.Is(err, fs.ErrNotExist) && !b.IsFinal() {
		return nil
	}
	return err
}

// LacksManifest reports whether it is sure that a location has no whole backup.
func LacksManifest(ctx context.Context, location string) bool {
	at, err := place.Of(ctx, location)
	if err == nil {
		_, err = readFile(at, manifestFile)
	}
	return errors.Is(err, fs.ErrNotExist)
}

// VoidClaim makes an ordinary backup of the one that was begun for a halt, whole or not.
func VoidClaim(ctx context.Context, location, halt string) error {
	at, err := place.Of(ctx, location)
	if err != nil {
		return err
	}
	c, err := readClaim(at)
	if err != nil {
		return fmt.Errorf("cannot read %s in %s: %w", claimFile, at, err)
	} else if c.Halt != halt {
		return fmt.Errorf("the backup in %s was taken in another halt", at)
	}
	return claim{Halt: halt, Void: true}.put(at)
}
