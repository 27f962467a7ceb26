# A query that was not UTF-8 searched for other text

Found by an independent test of exports. A name in ISO 8859-1 found nothing, and the export was complete.

Cause: `json.Marshal` replaces invalid bytes. Fix: the Go client refuses such a query, as the API does. No cost.

Test: `TestQueryThatIsNotUTF8IsRefused`.
