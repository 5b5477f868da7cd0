# A gateway's replica labels did not reach the server that answered a remote read

**How it showed.** A Prometheus with a replica label that is not a default one read nothing back through a gateway that had that `--replica-label`, though the manual says to read through one.

**Found by.** The author of the export, while reading the gateway's proxy.

**Cause.** The gateway put its labels into the request's header, and its proxy passes on only a list of headers, which lacked that one. So did the list of a server that forwards.

**Fix.** Both lists have it.

**Test.** `TestAStreamIsPassedOnAsItComesAndBreaksWithItsServer`, for the gateway.
