// Package results keeps a panel's finished points between its refreshes.
//
// A graph of an hour has 240 steps, and each refresh adds one. So [Points] keeps the others as the JSON that they are sent as:
//
//	Keep      drop the steps that have slid out of the graph, and those from the first that a late sample has changed
//	Extend    add the steps that have just been computed
//	AppendData   copy the points into the reply, less those that are withheld from this request
//
// The points are those over all saved samples, since what is withheld depends on the request. Beside them are each step's
// error bound and the engine's annotations on it, which must last for just as long as the graph shows that step.
//
// The package does not know whether a point still holds, and has no lock. Package query sees to both.
package results
