# Publishing one series out of several senders

Two senders of one target must count once, lose nothing, and never make a counter fall that nobody saw fall.
Each sender now keeps all its samples, and `roster/publish` splices the series that queries read when samples are written.
It was held to two enumerations of small worlds, and each rule was taken out by itself to see what it prevents.
