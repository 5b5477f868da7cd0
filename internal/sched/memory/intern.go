package memory

import (
	"runtime"
	"sync"
	"weak"
)

// An Interner hands out one object for each key, for as long as anybody keeps it. Such an object must never change.
// The zero value is empty. It is safe for concurrent use.
type Interner[K comparable, V any] struct {
	mu      sync.RWMutex // guards objects
	objects map[K]interned[V]
}

type interned[V any] struct {
	object weak.Pointer[V]
	bytes  int64
}

// Find returns a key's object and its bytes, or nil.
func (in *Interner[K, V]) Find(key K) (object *V, bytes int64) {
	in.mu.RLock()
	defer in.mu.RUnlock()
	known := in.objects[key]
	return known.object.Value(), known.bytes
}

// Add returns the key's object, which is the given one unless another came first. It is charged as by ChargeWhileAlive.
// The key must not point to the object.
func (in *Interner[K, V]) Add(key K, object *V, bytes int64) *V {
	const entryBytes = 192 // with its weak pointer and its cleanups
	in.mu.Lock()
	defer in.mu.Unlock()
	if first := in.objects[key].object.Value(); first != nil {
		return first
	} else if in.objects == nil {
		in.objects = map[K]interned[V]{}
	}
	in.objects[key] = interned[V]{weak.Make(object), bytes + entryBytes}
	ChargeWhileAlive(object, bytes+entryBytes)
	runtime.AddCleanup(object, in.forget, key)
	return object
}

func (in *Interner[K, V]) forget(key K) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.objects[key].object.Value() == nil { // Or else it has been added again.
		delete(in.objects, key)
	}
}
