// Package place is where backups and moved days lie: a folder, or a prefix of an S3 bucket. It offers only what both
// can do, so a file is written whole or not at all, and is never changed or renamed.
package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
)

// A Place holds files, whose names may have slashes. A missing file's error is [io/fs.ErrNotExist].
type Place interface {
	// Put durably saves what fill writes. If fill or the saving fails, any earlier file of that name stays.
	Put(name string, fill func(io.Writer) error) error
	// MostBytes is the size of the largest file that Put can save.
	MostBytes() int64
	// Open resumes a download that breaks off.
	Open(name string) (io.ReadCloser, error)
	// ReadAt fills p from an offset of a file, or fails. If the file ends before that, the error is ErrShort.
	ReadAt(name string, p []byte, offset int64) error
	// List gives the size of every file, at any depth.
	List() (map[string]int64, error)
	// Remove deletes a file, if it is there.
	Remove(name string) error
	// At returns the place at a relative path, which may be "..".
	At(path string) Place
	// Within returns the place for requests that end with another context.
	Within(context.Context) Place
	// String is the place as a user would give it.
	String() string
}

// ErrShort means that a file does not reach as far as a read.
var ErrShort = errors.New("the file is cut short")

// urlStart also matches a URL whose two slashes have been cleaned to one.
var urlStart = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]+:/`)

// IsURL reports whether a location is something other than a folder.
func IsURL(location string) bool { return urlStart.MatchString(location) }

// Check says what is wrong with a location, without reaching it.
func Check(location string) error {
	path, isBucket := strings.CutPrefix(location, bucketScheme)
	if name, _, _ := strings.Cut(path, "/"); isBucket && name == "" {
		return fmt.Errorf("%s names no bucket; write s3://BUCKET/PATH", location)
	} else if !isBucket && IsURL(location) { // The file system would take it for a folder called "gs:" or the like.
		return fmt.Errorf("%s is a URL, and the only kind that Vouch can use is s3://BUCKET/PATH; use that, or a folder", location)
	}
	return nil
}

// Of returns a folder, or the place s3://BUCKET/PREFIX. The end of ctx ends all requests to a bucket.
func Of(ctx context.Context, location string) (Place, error) {
	if err := Check(location); err != nil {
		return nil, err
	} else if path, ok := strings.CutPrefix(location, bucketScheme); ok {
		return openBucket(ctx, path)
	}
	return folder(location), nil
}
