# The whole fleet through gateways
