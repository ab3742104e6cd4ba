"""Gets requests to the nodes and their answers back: names, connections, the link agent and failover."""
