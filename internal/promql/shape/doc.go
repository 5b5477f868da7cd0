// Package shape holds the labels of a producer's series in a few bytes each.
//
// Hosts of one kind send the same series, but for the labels that say which host it is:
//
//	node_load1{instance="a", depot="7"}   node_memory_bytes{instance="a", depot="7", state="free"}
//	node_load1{instance="b", depot="9"}   node_memory_bytes{instance="b", depot="9", state="free"}
//
// So a [List] keeps a producer's common labels, {instance="a", depot="7"}, once. The rest of a series' labels,
// node_memory_bytes{state="free"}, is its shape. A [Pool] hands the same shape to every host, which leaves a
// series with a reference to it. A [Set] builds a list, and finds a series in it.
//
// What must hold:
//
//   - A list never changes, so any goroutine may keep one. A set only appends beyond the lists that it has
//     given out, or starts a new array.
//   - No shape has a label with the name of a common one.
//   - A set's list follows from the order of its series alone, so replicas encode the same bytes.
//   - Sharing only saves memory. Shapes are compared by their labels, and never by their addresses.
package shape
