# Where the time goes

The question: with 200 nodes, 60 sources at 80 to 300 ms and 5,000 walks, how far is a cold resume from one round trip, and what fills the
difference? One machine cannot answer it. Its emulated links have no congestion window, and 200 processes on 32 cores wait for each other.

The same question holds for 1,000 sources at 20 sites, whose gateways each keep connections to 200 nodes. And does the p99 hold under more load,
with scans, at 0.3% loss, while replicas freeze, and when a third of the nodes dies at peak? The smallest fleet that answers this has a machine
for each node and each site, and enough load machines to receive the pages.
