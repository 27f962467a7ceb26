# One counter makes every walk end

## The problem

A page bounds its own requests, and then returns a token. A source that sends empty replies with fresh cursors, or whose cursors expire during every
replay, therefore gave an endless sequence of valid pages without a row. Each such source had its own detector or none.

## Options

| Option | Result |
| --- | --- |
| A detector for each pattern | Rejected. Fresh cursors never repeat, so no comparison of replies finds them. |
| A deadline in the token | Rejected. A token must give the same page at any time. |
| A counter for each source | Rejected. It costs bits for every source in the worst case, which lowers the number of sources in a token. |
| **One counter for the walk** | Chosen. It takes 1 bit while the walk advances. |

The counter sums the replies since the walk last consumed a row. The start of a search for a lost position costs a twelfth of the bound, and the bound of a
search grows with the depth, so a healthy replay of any length fits.

No bound tells a broken source from one that scans a long range without a match. The default of 10,000 replies is therefore a setting,
`max_empty_replies`, and it is not in the token: raising it continues the refused bookmark. The error says so.

A source without an order that shuffles its rows for equal requests never stalls, because it always has rows that look new. It is refused when two equal
requests disagree in their order but not in their rows (`scan/stable_order.go`).
