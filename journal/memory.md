# What a server's memory is spent on, and what bounds it

A server took 2 GB for 1.1 million series, and nothing but the machine bounded it. It now has one flag, `--memory`, from which every cache and budget follows.
