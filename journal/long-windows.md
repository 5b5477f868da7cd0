# Long windows from stored aggregates

Each step of `rate(x[10d])` decoded ten days of samples. Segments now keep aggregates beside their chunks, and samples are decoded only at a window's edges.
