# Matching images were left out while Tesseract lacked a model

- **Found by:** an independent test of the operator's tools.
- **How it showed:** After a language's file was removed under a running gateway, a bookmark lacked its matching images, and was complete.
- **Cause:** Every ordinary exit code counted as a fault of the image, and only the program's own file was checked.
- **Fix:** The program and its models are checked before and after each run. After a failure, a blank image must be recognized, or the source is `unreachable`. That costs a second process for each damaged image.
- **Test:** `TestChangedModelFailsTheRecognition`, `TestFailureOnEveryImageIsNoFaultOfTheInput`.
