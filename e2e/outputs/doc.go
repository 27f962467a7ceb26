// Package outputs compares what the clients make of one search: pages, a count, a term report, exports, a catch-up and a production.
// Its tests run a real node and the real command. With the build tag browser, they also run the web page's model in Node.js.
package outputs
