# One of two copies that moved during a request was lost

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** A time order gave 2 of 3 copies, with no sign.
- **Cause:** The second copy moved after the listing of arrivals. Its old key was taken for the origin of the first copy's arrival, and removed.
- **Fix:** After it has removed a key, the request lists the folders again, until a round removes none. After three rounds it starts again.
- **Cost:** A request during which a message has moved takes one more round trip.
- **Test:** `TestTwoCopiesThatMoveDuringARequestAreDelivered`.
