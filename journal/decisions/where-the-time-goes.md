# Where the time goes

The question: with 200 nodes, 60 sources at 80 to 300 ms and 5,000 walks, how far is a cold resume from one round trip, and what fills the
difference? One machine cannot answer it. Its emulated links have no congestion window, and 200 processes on 32 cores wait for each other.
