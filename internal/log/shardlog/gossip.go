package shardlog

import (
	"encoding/hex"
	"fmt"

	"github.com/nats-io/nats.go"
)

// What a slow listener may have waiting before it starts to miss messages.
const (
	maxPendingGossip      = 16384
	maxPendingGossipBytes = 2 * maxPayload
)

// gossipSubject encodes the topic, so that none of its characters is a wildcard.
func gossipSubject(topic string) string { return "gossip._" + hex.EncodeToString([]byte(topic)) }

// Announce sends data to the topic's listeners on every member, this one
// included. It is not stored, and may be lost.
func (l *Log) Announce(topic string, data []byte) {
	_ = l.conn.Publish(gossipSubject(topic), data) // Best effort.
}

// Listen calls f with each announcement on the topic, one at a time, until stop
// or Close. A call that has begun may outlast them. f may keep data.
func (l *Log) Listen(topic string, f func(data []byte)) (stop func(), err error) {
	sub, err := l.conn.Subscribe(gossipSubject(topic), func(m *nats.Msg) { f(m.Data) })
	if err == nil {
		err = sub.SetPendingLimits(maxPendingGossip, maxPendingGossipBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot listen to %s: %w", topic, err)
	}
	return func() { _ = sub.Unsubscribe() }, nil // It fails only if already stopped.
}
