# Another type or collation of an id hid rows

- **Found by:** an independent test of servers that change during a walk.
- **Symptom:** After `ALTER TABLE` in PostgreSQL, or a move of an OpenSearch alias, a walk lost half of its rows.
- **Cause:** The cursor's id was compared in the new order, and nothing recorded the old one.
- **Fix:** Both connectors report the order of their ids as a stream format. OpenSearch reads its mapping again after a reply whose
  hits cannot confirm the id's type.
- **Cost:** 2 bits a source, and 20 more for each distinct order. One more request when an OpenSearch cursor gives no hit.
- **Test:** `TestWalkIsRefusedIfTheOrderOfTheIDsChanges`, `TestServer/MovedAlias`.
