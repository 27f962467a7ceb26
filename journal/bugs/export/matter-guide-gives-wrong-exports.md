# The guide to a matter gave wrong exports

Found by an independent run of the guide on real servers. A scope with `OR` exported 5,406 rows for a report of 2,937. Its shell command could not read a term file that the report reads. A second volume
repeated the first, and the check of the first failed once the review had grown. The guide was silent on long term lists, split threads and moved mail.

Cause: the scope had no parentheses, the shell command was a second parser of the term file, and the volumes shared one tag and one review file.

Fix: the scope has parentheses, the terms come from the report's JSON, and each volume has its own tag and its own copy of the review file. The guide gives the steps for the other three cases.

Test: `TestCommandsOfTheMatterGuideRunOnTheDemo`, which also runs with such a scope and such a file.
