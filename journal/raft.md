# The log: etcd's Raft in place of JetStream

JetStream had become a private fork, with 15 `go:linkname`s and its files parsed by offset. The log now runs on etcd's Raft through its public API. The measurements follow.
