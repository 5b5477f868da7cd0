// Package overlay lays a reading of the missing samples over the saved ones. It knows nothing of alerts.
//
// An [Overlay] is one [reading.Reading] for one query. It has a patch for each series that the roster names and the reading
// changes, and applies the patch while the series is read. So a reading costs what the missing series do.
// To change a summary, those series are needed as they are saved too. [Sides] gives both from one read.
//
// What must hold:
//
//   - A reading changes only series that the roster names, and each by its own samples alone. So a producer's share of a
//     summary can be exchanged for its share in a reading.
//   - At one cut, Gone and CarriedOn are the same at a step whichever other steps are asked for.
package overlay
