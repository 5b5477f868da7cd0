package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"vouch/internal/storage/backup/place"
)

// A hungPlace heeds no context, like a mount whose server is away.
type hungPlace struct {
	place.Place
	back <-chan struct{}
}

func (p hungPlace) Within(context.Context) place.Place      { return p }
func (p hungPlace) At(string) place.Place                   { return p }
func (p hungPlace) List() (map[string]int64, error)         { <-p.back; return nil, os.ErrClosed }
func (p hungPlace) Remove(string) error                     { <-p.back; return os.ErrClosed }
func (p hungPlace) Put(string, func(io.Writer) error) error { <-p.back; return os.ErrClosed }

func TestNoChoreWaitsForAFolderThatHangs(t *testing.T) {
	b := New(Config{Timeout: time.Millisecond, Open: func(context.Context, string) (place.Place, error) { return hungPlace{back: t.Context().Done()}, nil }})
	_, unsent := cargoOf(t, b, []sample{{"x", 1, 1}}).Upload(t.Context(), "a.day")
	_, unswept := b.Sweep(t.Context(), first, nil, time.Now(), 0)
	for _, err := range []error{unsent, unswept, b.SaveList(t.Context(), first, "a", List{})} {
		if !errors.Is(err, errSilent) {
			t.Errorf("a chore gives %v", err)
		}
	}
}

func TestABucketThatKeepsSendingIsNotSilent(t *testing.T) {
	const timeout, size = time.Second, 150
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Range", fmt.Sprintf("bytes 0-%d/%d", size-1, size))
		w.WriteHeader(http.StatusPartialContent)
		for range size {
			w.Write([]byte{1})
			http.NewResponseController(w).Flush()
			time.Sleep(timeout / 100)
		}
	}))
	defer server.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": server.URL, "AWS_ENDPOINT_URL_S3": server.URL, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret",
		"AWS_PROFILE": "", "AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	b := New(Config{Location: "s3://days/vouch", Timeout: timeout})
	_, err := b.place(t.Context())
	must(t, err)
	_, err = b.request(t.Context(), "a.day", 0, size)
	must(t, err)
}
