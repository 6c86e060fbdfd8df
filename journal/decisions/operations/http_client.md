# The HTTP client stays on Beast

The client is 217 lines on Boost.Beast, which parses and writes the messages. The rest is a
connection pool, deadlines and the certificate check. Would libcurl leave less code?

The options were estimated from the client's callers, and not built.

| Option | What it needs |
|---|---|
| libcurl's blocking interface | Enough for the CLI. But `fleetsim`'s director has many requests in flight on its Asio loop, so a second client would remain |
| libcurl's multi interface | Socket and timer callbacks that bridge it to Asio, in place of the pool. Also owners for handles and header lists, and callbacks for the response |

Either needs an OpenSSL callback as well: libcurl verifies the URL's host, and a cluster's own
certificate may carry `kCertificateHostName` instead. Beast would stay for the server and for the
openpi adapter's WebSocket. So libcurl would add a dependency for about as many lines, and it was not
adopted.

The dependency fault was elsewhere: `src/http` took its message types from `src/api`, and so linked the
ledger. The types are now in `src/http`.

## The command line's attempts

An attempt ends after 5 s, or after half of `--timeout` in its first half, unless its response is still arriving.

A request is retried after a connection error, 429 or a status from 500, and on another brain if one's release lacks it. If an
attempt of a write had no definite answer, a later failure says "the outcome is unknown". The write may then have taken effect:
repeat the command. `--after end` is the end of the feed when a brain first answers.
