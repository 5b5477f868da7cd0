// Package client calls a Vouch server's HTTP API.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

// A Client talks to the server at one URL.
type Client struct {
	URL    string
	scheme string // for a URL that has none
	http   *http.Client
}

// New returns a client that shows the credentials, unless they are nil.
func New(url string, credentials *access.Credentials) Client {
	return Client{url, credentials.Scheme(), credentials.APIClient(false)}
}

// TrustingGateways is New for a user who would show any token to a gateway.
func TrustingGateways(url string, credentials *access.Credentials) Client {
	return Client{url, credentials.Scheme(), credentials.APIClient(true)}
}

// Status asks the server how it sees the cluster.
func (c Client) Status(ctx context.Context) (apiv1.Status, error) {
	reply, err := call[struct{ Data apiv1.Status }](ctx, c, http.MethodGet, "status/cluster", nil)
	return reply.Data, err
}

// Init orders a cluster until there is one, or ctx ends. It tells waiting of each new reason why there is none yet.
func (c Client) Init(ctx context.Context, waiting func(why error)) (apiv1.Founded, error) {
	const retryAfter = 50 * time.Millisecond
	for why := errors.New(c.URL + " does not answer"); ; {
		status, body, err := c.send(ctx, http.MethodPost, "init", "application/json", nil)
		if err == nil && status < http.StatusInternalServerError {
			return decode[apiv1.Founded](c, status, body)
		} else if err == nil {
			err = c.failure(status, body)
		}
		if ctx.Err() == nil && err.Error() != why.Error() {
			why = err
			waiting(why)
		}
		if !pause.For(ctx, retryAfter) {
			return apiv1.Founded{}, fmt.Errorf("gave up waiting: %w", why)
		}
	}
}

// Statuses has the own account of every server that gives one.
func (c Client) Statuses(ctx context.Context) (all []apiv1.Status, _ error) {
	type report struct{ Data *apiv1.Status }
	reply, err := call[struct{ Data []report }](ctx, c, http.MethodGet, "status/servers", nil)
	for _, r := range reply.Data {
		if r.Data != nil {
			all = append(all, *r.Data)
		}
	}
	return all, err
}

// Fleet counts the producers, and lists the first limit of those in the given states.
func (c Client) Fleet(ctx context.Context, limit int, states ...string) (apiv1.Fleet, error) {
	filter := url.Values{"limit": {strconv.Itoa(limit)}, "state": states}
	reply, err := call[struct{ Data apiv1.Fleet }](ctx, c, http.MethodGet, "fleet?"+filter.Encode(), nil)
	return reply.Data, err
}

// Rollout says how far the plan has got.
func (c Client) Rollout(ctx context.Context) (apiv1.Rollout, error) {
	return call[apiv1.Rollout](ctx, c, http.MethodGet, "plan", nil)
}

// Sets lists the declared sets.
func (c Client) Sets(ctx context.Context) (apiv1.SetList, error) {
	return call[apiv1.SetList](ctx, c, http.MethodGet, "plan/sets", nil)
}

// Set returns one declared set.
func (c Client) Set(ctx context.Context, name string) (apiv1.Set, error) {
	return call[apiv1.Set](ctx, c, http.MethodGet, setPath(name), nil)
}

// PutSet declares a set, in place of any with its name.
func (c Client) PutSet(ctx context.Context, name string, set apiv1.Set) (apiv1.Version, error) {
	body, err := json.Marshal(set)
	if err != nil {
		return apiv1.Version{}, err
	}
	return change[apiv1.Version](ctx, c, http.MethodPut, setPath(name), "application/json", body)
}

// DeleteSet takes a set out of the plan.
func (c Client) DeleteSet(ctx context.Context, name string) (apiv1.Version, error) {
	return change[apiv1.Version](ctx, c, http.MethodDelete, setPath(name), "application/json", nil)
}

// Learned lists up to limit of the learned queries whose text has search in it.
func (c Client) Learned(ctx context.Context, search string, limit int) (apiv1.LearnedList, error) {
	filter := url.Values{"search": {search}, "limit": {strconv.Itoa(limit)}}
	return call[apiv1.LearnedList](ctx, c, http.MethodGet, "plan/learned?"+filter.Encode(), nil)
}

// DropLearned takes a learned query out of the plan.
func (c Client) DropLearned(ctx context.Context, id string) (apiv1.Version, error) {
	return call[apiv1.Version](ctx, c, http.MethodDelete, "plan/learned/"+url.PathEscape(id), nil)
}

// Explain says where each query's answers would come from.
func (c Client) Explain(ctx context.Context, set apiv1.Set) (apiv1.Explanations, error) {
	return call[apiv1.Explanations](ctx, c, http.MethodPost, "plan/explain", set)
}

func setPath(name string) string { return "plan/sets/" + url.PathEscape(name) }

// call sends request, unless it is nil, and reads the reply. Both are JSON.
func call[Reply any](ctx context.Context, c Client, method, path string, request any) (reply Reply, err error) {
	var body []byte
	if request != nil {
		if body, err = json.Marshal(request); err != nil {
			return reply, err
		}
	}
	return exchange[Reply](ctx, c, method, path, "application/json", body)
}

func exchange[Reply any](ctx context.Context, c Client, method, path, contentType string, body []byte) (reply Reply, err error) {
	status, body, err := c.send(ctx, method, path, contentType, body)
	if err != nil {
		return reply, err
	}
	return decode[Reply](c, status, body)
}

func decode[Reply any](c Client, status int, body []byte) (reply Reply, err error) {
	if status != http.StatusOK {
		return reply, c.failure(status, body)
	}
	if json.Unmarshal(body, &reply) != nil {
		return reply, c.unreadable(status, body)
	}
	return reply, nil
}

func (c Client) failure(status int, body []byte) error {
	var failed struct{ Error string }
	if json.Unmarshal(body, &failed) == nil && failed.Error != "" {
		return errors.New(failed.Error)
	}
	return c.unreadable(status, body)
}

func (c Client) send(ctx context.Context, method, path, contentType string, body []byte) (status int, reply []byte, err error) {
	resp, err := c.open(ctx, method, path, contentType, body)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	reply, err = io.ReadAll(resp.Body)
	return resp.StatusCode, reply, err
}

func (c Client) open(ctx context.Context, method, path, contentType string, body []byte) (*http.Response, error) {
	base := strings.TrimSuffix(c.URL, "/")
	if !strings.Contains(base, "://") {
		base = cmp.Or(c.scheme, "http://") + base
	}
	req, err := http.NewRequestWithContext(ctx, method, base+"/api/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", contentType)
	resp, err := cmp.Or(c.http, http.DefaultClient).Do(req)
	if err != nil {
		return nil, fmt.Errorf("cannot reach a server at %s (%w); name another with --server or start one with `vouch up`, and give --credentials if it is secure", c.URL, errors.Unwrap(err))
	}
	return resp, nil
}

func (c Client) unreadable(status int, body []byte) error {
	return fmt.Errorf("%s replied with HTTP %d and %.200q; is it a Vouch server's query port, and does it need https:// and --credentials?", c.URL, status, body)
}
