package iterator

// historyRunLength is the run of fingerprints that justifies a search: it is in a full history by chance 1 time in 2 million.
const historyRunLength = 8
